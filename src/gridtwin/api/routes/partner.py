"""What the API nodes of the partner centre read. These routes are for no person, and need a partner node's token."""

import contextlib
from pathlib import Path
from typing import Literal

from aiohttp import web
from msgspec.structs import replace

from gridtwin.alarms.copying import find_circuit_id, list_handled
from gridtwin.api.routing import Call, Parameters, RouteTable
from gridtwin.centres.credential_copier import answer_query
from gridtwin.centres.pairing import Pairing
from gridtwin.errors import DataDeletedError, UnavailableError
from gridtwin.model.storage import MANIFEST_NAME
from gridtwin.protocol import centres as wire
from gridtwin.rollout.stamps import read_partner_state, read_stamp

MAX_QUERY_BYTES = 2 * 2**20
MAX_ARCHIVED_PAGE_COUNT = 10
"""Of closed alarms, for a partner that has missed their acknowledgements."""

routes = RouteTable("Partner centre")


class AlarmParameters(Parameters):
    after: int | None = None


class ModelFileParameters(Parameters):
    model_hash: str
    part: Literal["description", "arrays"]


def _get_pairing(call: Call) -> Pairing:
    if (pairing := call.services.pairs.pairing) is None:
        raise UnavailableError("the cluster has just been unpaired")
    return pairing


@routes.add("POST", wire.OVERRIDES_PATH, role=None, max_body_bytes=MAX_QUERY_BYTES)
async def list_override_buckets(call: Call, body: wire.OverridesQuery) -> wire.OverridesReply:
    """Return the override records that the partner centre may lack."""
    view = await call.services.open_view()
    reply = await view.list_buckets(body.digests)
    await call.services.overruled_reports.add_bucket(view, body.digests, reply)
    if reply.problem is not None and not body.accepts_partial:
        raise UnavailableError(reply.problem)
    return reply


@routes.add("POST", wire.COPY_PATH, role=None)
async def copy_overrides(call: Call, body: dict[str, int]) -> bool:
    """Copy the partner centre's overrides now, and answer once all are durable."""
    await _get_pairing(call).overrides.copy_now()
    return True


@routes.add("GET", wire.ALARMS_PATH, role=None)
async def list_handled_alarms(call: Call, parameters: AlarmParameters) -> wire.AlarmsReply:
    """Return the alarms that operators have acknowledged or shelved."""
    service = call.services.alarms
    await service.tables.get_head()
    store, page_count = service.store, service.store.table.page_count
    reply = list_handled(store.table, parameters.after, store.progress.as_of_us if store.progress else 0)
    for page in range(page_count)[-MAX_ARCHIVED_PAGE_COUNT:] if reply.is_complete else ():
        with contextlib.suppress(DataDeletedError):
            reply.alarms += [alarm for alarm in (await store.read_history(page)).alarms if alarm.handled_at]
    circuit_ids = await _get_pairing(call).circuits.load_ids(call.services.context.system)
    reply.circuit_ids = {alarm.id: find_circuit_id(alarm, circuit_ids) for alarm in reply.alarms}
    return reply


@routes.add("POST", wire.CREDENTIALS_PATH, role=None)
async def get_credentials(call: Call, body: wire.CredentialsQuery) -> wire.CredentialsReply:
    """Return the signed registry and the ended sessions."""
    return answer_query(call.services.context.security.credentials, body)


@routes.add("GET", wire.MODEL_PATH, role=None)
async def get_model_stamp(call: Call) -> wire.ModelReply:
    """Return the active model's hash and stamp."""
    context = call.services.context
    return replace(await read_stamp(context), copied_until_us=(await read_partner_state(context)).copied_until_us)


@routes.add("GET", wire.MODEL_FILE_PATH, role=None, media_types=("application/octet-stream",))
async def get_model_file(call: Call, parameters: ModelFileParameters) -> web.StreamResponse:
    """Return one of the two files of a model."""
    models = call.services.context.models
    location = models.locate_model(await models.find_model(parameters.model_hash))
    name = MANIFEST_NAME if parameters.part == "description" else f"{location.model_hash}.bin"
    return web.FileResponse(Path(location.path, name))
