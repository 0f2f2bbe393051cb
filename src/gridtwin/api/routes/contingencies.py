"""N-1: the continuous analysis, and runs on request."""

from typing import Annotated

import msgspec

from gridtwin.api.limits import BULK, WRITE
from gridtwin.api.routing import Call, Parameters, RouteTable
from gridtwin.protocol.contingencies import MAX_PAGE_ROW_COUNT, ContingencyRequest, ContingencyRun, ContingencyStatus
from gridtwin.whatif.contingencies.messages import Page

MAX_REQUEST_BYTES = 256 * 1024
DEFAULT_ROW_COUNT = 100

routes = RouteTable("Contingencies")


class PageParameters(Parameters):
    offset: Annotated[int, msgspec.Meta(ge=0, le=10**7, description="The number of rows to skip.")] = 0
    limit: Annotated[int, msgspec.Meta(ge=0, le=MAX_PAGE_ROW_COUNT)] = DEFAULT_ROW_COUNT


class RunParameters(PageParameters, kw_only=True):
    id: Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{32}$")]
    wait_s: Annotated[float, msgspec.Meta(ge=0, le=10, description="The longest wait for the run to end.")] = 0.0


async def _add_warnings(call: Call, run: ContingencyRun) -> ContingencyRun:
    if run.status == "done":
        run.warnings = run.warnings + await call.services.change_warnings.list_cached_warnings(
            run.version, run.is_stale
        )
    return run


@routes.add("GET", "/v1/contingencies", rate_limit=BULK)
async def get_contingencies(call: Call, parameters: PageParameters) -> ContingencyStatus:
    """Return the last finished run of the continuous N-1 analysis, and the one in progress, the worst rows first."""
    status = await call.services.contingencies.get_status(Page(parameters.offset, parameters.limit))
    status.finished = status.finished and await _add_warnings(call, status.finished)
    return status


@routes.add(
    "POST", "/v1/contingency-runs", role="operator", rate_limit=WRITE, max_body_bytes=MAX_REQUEST_BYTES, is_audited=True
)
async def submit_contingency_run(call: Call, body: ContingencyRequest) -> ContingencyRun:
    """Start N-1 on one version, of the listed outages or of all. Equal requests are one run."""
    dispatcher = call.services.contingencies
    request = msgspec.structs.replace(body, version=(await call.services.find_manifest(body.version)).version)
    call.require_valid_credential()
    run = await dispatcher.get_run(request, Page(0, DEFAULT_ROW_COUNT), 0.0)
    await dispatcher.store_request(request)
    return await _add_warnings(call, run)


@routes.add("GET", "/v1/contingency-runs/{id}", rate_limit=BULK)
async def get_contingency_run(call: Call, parameters: RunParameters) -> ContingencyRun:
    """Return a run's progress, and its rows so far. A run whose result the what-if nodes no longer have runs again."""
    dispatcher, page = call.services.contingencies, Page(parameters.offset, parameters.limit)
    run = await dispatcher.get_run(await dispatcher.read_request(parameters.id), page, parameters.wait_s)
    return await _add_warnings(call, run)
