"""What-if jobs, and the checks of switching orders, which are such jobs too."""

from typing import Annotated, Any

import msgspec

from gridtwin.api.limits import WRITE
from gridtwin.api.routing import Call, Parameters, RouteTable
from gridtwin.model.sensors import MAX_READING_AGE_US
from gridtwin.model.times import format_time
from gridtwin.protocol.switching import OrderJob, SwitchingOrder
from gridtwin.protocol.what_if import WhatIfJob, WhatIfRequest
from gridtwin.whatif.messages import JobRequest, WhatIfProgress

_JobFields = dict[str, Any]

routes = RouteTable("What-if")


class JobParameters(Parameters):
    id: Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{32}$")]


class WaitParameters(JobParameters):
    wait_s: Annotated[float, msgspec.Meta(ge=0, le=10, description="How long to wait for the job to end.")] = 0.0


async def _describe_job(call: Call, request: JobRequest, progress: WhatIfProgress, result: bytes | None) -> _JobFields:
    assert request.version is not None
    job_id = request.compute_id()
    if result is None and progress.status == "done":
        result = await call.services.what_ifs.read_finished_result(job_id)
    fields: _JobFields = {
        "id": job_id,
        "status": progress.status,
        "version": request.version,
        "as_of": format_time((await call.services.reader.get_manifest(request.version)).as_of_us),
        "step_count": progress.step_count,
        "error": progress.error,
        "warnings": [] if result is None else await _list_warnings(call, request.version),
        "result": result and msgspec.Raw(result),
    }
    if isinstance(request, SwitchingOrder):
        return fields | {"link": f"/v1/switching-orders/{job_id}", "order": request}
    return fields | {"link": f"/v1/what-ifs/{job_id}", "mode": request.mode, "actions": request.actions}


async def _list_warnings(call: Call, version: int) -> list[str]:
    services, warnings = call.services, []
    age_us = services.currency.get_present_us() - (await services.reader.get_manifest(version)).as_of_us
    if age_us > MAX_READING_AGE_US:
        warnings.append(f"The version is not current: its as-of time was {age_us / 1e6:.0f} s ago.")
    return warnings + await services.change_warnings.list_warnings(version)


async def _submit_job(call: Call, body: JobRequest) -> _JobFields:
    services, dispatcher = call.services, call.services.what_ifs
    manifest = await services.find_manifest(body.version)
    request = msgspec.structs.replace(body, version=manifest.version)
    await dispatcher.wait_for_admission(call.principal.name, call.require_connection)
    call.require_valid_credential()
    if (result := await dispatcher.read_result(request.compute_id())) is not None:
        await dispatcher.store_request(request)
        return await _describe_job(call, request, WhatIfProgress("done", 0), result)
    progress = await dispatcher.submit_job(request, call.principal.name, call.require_connection)
    return await _describe_job(call, request, progress, None)


async def _get_job(call: Call, job_id: str, request_type: type[JobRequest], wait_s: float) -> _JobFields:
    dispatcher = call.services.what_ifs
    request = await dispatcher.read_request(job_id, request_type)
    if (result := await dispatcher.read_result(job_id)) is not None:
        return await _describe_job(call, request, WhatIfProgress("done", 0), result)
    return await _describe_job(call, request, await dispatcher.wait_for_job(request, call.principal.name, wait_s), None)


async def _poll_job(call: Call, parameters: WaitParameters, request_type: type[JobRequest]) -> _JobFields:
    wait_s = await call.services.what_ifs.wait_for_poll(call.principal.name, call.require_connection, parameters.wait_s)
    return await _get_job(call, parameters.id, request_type, wait_s)


async def _cancel_job(call: Call, job_id: str, request_type: type[JobRequest]) -> _JobFields:
    dispatcher = call.services.what_ifs
    await dispatcher.read_request(job_id, request_type)
    call.require_valid_credential()
    await dispatcher.cancel_job(job_id, call.require_connection)
    return await _get_job(call, job_id, request_type, 0.0)


@routes.add("POST", "/v1/what-ifs", role="operator", rate_limit=WRITE, is_audited=True)
async def submit_what_if(call: Call, body: WhatIfRequest) -> WhatIfJob:
    """Start a failure-spread simulation on one version. Equal requests are one job, with one result."""
    return WhatIfJob(**await _submit_job(call, body))


@routes.add("GET", "/v1/what-ifs/{id}")
async def get_what_if(call: Call, parameters: WaitParameters) -> WhatIfJob:
    """Return a job's progress, and its result once it is done. A job whose worker has died runs again."""
    return WhatIfJob(**await _poll_job(call, parameters, WhatIfRequest))


@routes.add("DELETE", "/v1/what-ifs/{id}", role="operator", rate_limit=WRITE, is_audited=True)
async def cancel_what_if(call: Call, parameters: JobParameters) -> WhatIfJob:
    """Cancel a queued or running job. A stored result stays."""
    return WhatIfJob(**await _cancel_job(call, parameters.id, WhatIfRequest))


@routes.add("POST", "/v1/switching-orders", role="operator", rate_limit=WRITE, is_audited=True)
async def submit_switching_order(call: Call, body: SwitchingOrder) -> OrderJob:
    """Start the check of steps that apply in sequence to one version. Nothing is switched."""
    return OrderJob(**await _submit_job(call, body))


@routes.add("GET", "/v1/switching-orders/{id}")
async def get_switching_order(call: Call, parameters: WaitParameters) -> OrderJob:
    """Return an order, the progress of its check, and the result once that is done."""
    return OrderJob(**await _poll_job(call, parameters, SwitchingOrder))


@routes.add("DELETE", "/v1/switching-orders/{id}", role="operator", rate_limit=WRITE, is_audited=True)
async def cancel_switching_order(call: Call, parameters: JobParameters) -> OrderJob:
    """Cancel a queued or running check. A stored result stays."""
    return OrderJob(**await _cancel_job(call, parameters.id, SwitchingOrder))
