"""The part of `OperatorClient` that concerns switching orders."""

from collections.abc import Sequence
from urllib.parse import quote

import msgspec

from gridtwin.client.operator_centres import CentreRouter
from gridtwin.protocol.switching import OrderJob, OrderStep, SwitchingOrder

WAIT_S = 2.0


class SwitchingClient(CentreRouter):
    async def submit_switching_order(self, order: SwitchingOrder) -> OrderJob:
        """Start the check of an order. Nothing is switched. Requires the operator role."""
        client, version = await self._resolve_version(order.version)
        request = msgspec.structs.replace(order, version=version)
        response = await client.request("POST", "/v1/switching-orders", body=request)
        return msgspec.json.decode(response.body, type=OrderJob)

    async def get_switching_order(self, job_id: str, *, wait_s: float = 0.0) -> OrderJob:
        return await self.get_typed(_get_path(job_id), {"wait_s": wait_s}, OrderJob)

    async def cancel_switching_order(self, job_id: str) -> OrderJob:
        return msgspec.json.decode((await self.request("DELETE", _get_path(job_id))).body, type=OrderJob)

    async def check_switching_order(
        self, steps: Sequence[OrderStep], *, version: int | None = None, title: str = "", max_angle_deg: float = 30.0
    ) -> OrderJob:
        """Submit an order on `version`, by default the latest, and return its job once that has ended."""
        client = await self._select_client(version)
        job = await client.submit_switching_order(SwitchingOrder(list(steps), version, title, max_angle_deg))
        while job.status in ("queued", "running"):
            job = await client.get_switching_order(job.id, wait_s=min(WAIT_S, self.timeout_s / 2))
        return job


def _get_path(job_id: str) -> str:
    return f"/v1/switching-orders/{quote(job_id, safe='')}"
