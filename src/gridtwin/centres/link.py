"""An API node's requests to the API nodes of the partner centre."""

from typing import Any, TypeVar

import msgspec

from gridtwin.client.operator_transport import OperatorTransport, Parameters
from gridtwin.errors import GridtwinError, UnavailableError
from gridtwin.protocol import centres as wire
from gridtwin.runtime.partner import Partner
from gridtwin.runtime.profile import ConnectionProfile
from gridtwin.runtime.security import Security

REQUEST_TIMEOUT_S = 2.5

Result = TypeVar("Result")


class _Transport(OperatorTransport):
    def check_history_id(self, history_id: str | None) -> None:
        """No version number is copied, so the partner may start a new history."""


class PartnerLink:
    """Implements `PartnerOverrides`."""

    def __init__(self, security: Security, partner: Partner, timeout_s: float = REQUEST_TIMEOUT_S) -> None:
        nodes = partner.create_profile()
        profile = ConnectionProfile(nodes.addresses, security.create_partner_token(), nodes.ca_certificate, nodes.tls)
        self._transport = _Transport(profile, timeout_s=timeout_s)

    async def close(self) -> None:
        await self._transport.close()

    async def fetch_overrides(self, digests: dict[str, int]) -> wire.OverridesReply:
        return await self._call(
            wire.OVERRIDES_PATH, wire.OverridesReply, body=wire.OverridesQuery(digests, accepts_partial=True)
        )

    async def request_copy(self) -> None:
        await self._call(wire.COPY_PATH, bool, body={})

    async def fetch_alarms(self, after: int | None) -> wire.AlarmsReply:
        return await self._call(wire.ALARMS_PATH, wire.AlarmsReply, {"after": after})

    async def fetch_credentials(self, query: wire.CredentialsQuery) -> wire.CredentialsReply:
        return await self._call(wire.CREDENTIALS_PATH, wire.CredentialsReply, body=query)

    async def fetch_model(self) -> wire.ModelReply:
        return await self._call(wire.MODEL_PATH, wire.ModelReply)

    async def fetch_model_file(self, model_hash: str, part: str) -> bytes:
        parameters = {"model_hash": model_hash, "part": part}
        return (await self._transport.request("GET", wire.MODEL_FILE_PATH, parameters)).body

    async def _call(
        self, path: str, result_type: type[Result], parameters: Parameters | None = None, body: Any = None
    ) -> Result:
        try:
            response = await self._transport.request("GET" if body is None else "POST", path, parameters, body)
            return msgspec.json.decode(response.body, type=result_type)
        except (GridtwinError, msgspec.DecodeError) as error:
            raise UnavailableError(f"the partner has not answered: {error}") from error
