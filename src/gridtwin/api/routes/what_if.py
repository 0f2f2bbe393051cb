"""What-if jobs."""

from typing import Annotated, Any

import msgspec

from gridtwin.api.limits import WRITE
from gridtwin.api.routing import Call, Parameters, RouteTable
from gridtwin.errors import UnavailableError
from gridtwin.model.sensors import MAX_READING_AGE_US
from gridtwin.model.times import format_time
from gridtwin.protocol.what_if import WhatIfJob, WhatIfRequest
from gridtwin.whatif.messages import WhatIfProgress

MAX_LISTED_BREAKER_COUNT = 10

routes = RouteTable("What-if")


class JobParameters(Parameters):
    id: Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{32}$")]


class WaitParameters(JobParameters):
    wait_s: Annotated[float, msgspec.Meta(ge=0, le=10, description="How long to wait for the job to end.")] = 0.0


async def _describe_job(
    call: Call, request: WhatIfRequest, progress: WhatIfProgress, result: bytes | None
) -> WhatIfJob:
    assert request.version is not None
    assert progress.status is not None
    job_id = request.compute_id()
    if result is None and progress.status == "done":
        result = await call.services.what_ifs.read_finished_result(job_id)
    stored_result: Any = result and msgspec.Raw(result)
    return WhatIfJob(
        id=job_id,
        link=f"/v1/what-ifs/{job_id}",
        status=progress.status,
        version=request.version,
        as_of=format_time((await call.services.reader.get_manifest(request.version)).as_of_us),
        mode=request.mode,
        actions=request.actions,
        step_count=progress.step_count,
        error=progress.error,
        warnings=[] if result is None else await _list_warnings(call, request.version),
        result=stored_result,
    )


async def _list_warnings(call: Call, version: int) -> list[str]:
    services, warnings = call.services, []
    age_us = services.currency.get_present_us() - (await services.reader.get_manifest(version)).as_of_us
    if age_us > MAX_READING_AGE_US:
        warnings.append(f"The version is not current: its as-of time was {age_us / 1e6:.0f} s ago.")
    newest = services.reader.newest_manifest
    if newest is not None and newest.model_hash != (await services.reader.get_manifest(version)).model_hash:
        warnings.append("The model has changed since the version; IDs are those of the version's model.")
    try:
        breaker_ids = await call.services.what_ifs.list_switched_breakers(version)
    except UnavailableError:
        return [*warnings, "Whether the topology has changed since the version could not be checked."]
    if breaker_ids:
        names = ", ".join(breaker_ids[:MAX_LISTED_BREAKER_COUNT])
        warnings.append(
            "The topology has changed since the version, or differs from what was assumed, "
            f"at {len(breaker_ids)} breakers, such as {names}."
        )
    return warnings


@routes.add("POST", "/v1/what-ifs", role="operator", rate_limit=WRITE, is_audited=True)
async def submit_what_if(call: Call, body: WhatIfRequest) -> WhatIfJob:
    """Start a failure-spread simulation on one version. Equal requests are one job, with one result."""
    services, dispatcher = call.services, call.services.what_ifs
    manifest = await services.find_manifest(body.version)
    request = msgspec.structs.replace(body, version=manifest.version)
    await dispatcher.wait_for_admission(call.principal.name)
    call.require_valid_credential()
    if (result := await dispatcher.read_result(request.compute_id())) is not None:
        await dispatcher.store_request(request)
        return await _describe_job(call, request, WhatIfProgress("done", 0), result)
    progress = await dispatcher.submit_job(request, call.principal.name, call.require_connection)
    return await _describe_job(call, request, progress, None)


@routes.add("GET", "/v1/what-ifs/{id}")
async def get_what_if(call: Call, parameters: WaitParameters) -> WhatIfJob:
    """Return a job's progress, and its result once it is done. A job whose worker has died runs again."""
    dispatcher = call.services.what_ifs
    request = await dispatcher.read_request(parameters.id)
    if (result := await dispatcher.read_result(parameters.id)) is not None:
        return await _describe_job(call, request, WhatIfProgress("done", 0), result)
    progress = await dispatcher.wait_for_job(request, call.principal.name, parameters.wait_s)
    return await _describe_job(call, request, progress, None)


@routes.add("DELETE", "/v1/what-ifs/{id}", role="operator", rate_limit=WRITE, is_audited=True)
async def cancel_what_if(call: Call, parameters: JobParameters) -> WhatIfJob:
    """Cancel a queued or running job. A stored result stays."""
    dispatcher = call.services.what_ifs
    await dispatcher.read_request(parameters.id)
    call.require_valid_credential()
    await dispatcher.cancel_job(parameters.id, call.require_connection)
    return await get_what_if(call, WaitParameters(id=parameters.id))
