"""The child process of `centres.model_copier`."""

import asyncio
import tempfile
from functools import partial
from pathlib import Path

import msgspec
import structlog

from gridtwin.centres.link import PartnerLink
from gridtwin.centres.model_copier import CopyJob
from gridtwin.cli.connections import Connections, create_context, run_operation
from gridtwin.errors import InvalidInputError, UnavailableError
from gridtwin.model.storage import MANIFEST_NAME, ModelLocation
from gridtwin.model.system import System
from gridtwin.rollout.apply import ModelRollout
from gridtwin.rollout.difference import compare_models
from gridtwin.rollout.overrides import OverrideGuard
from gridtwin.rollout.stamps import adopt_stamp, read_stamp
from gridtwin.rollout.successor import build_successor
from gridtwin.runtime.jobs import prepare_child, serve_jobs
from gridtwin.runtime.logs import configure_logging
from gridtwin.runtime.priority import Priority
from gridtwin.runtime.security import Security
from gridtwin.runtime.status import require_one_release

TIMEOUT_S = 120.0

logger = structlog.get_logger()


async def _download_model(security: Security, model_hash: str, directory: Path) -> System:
    if (partner := security.credentials.registry.partner) is None or not model_hash.isalnum():
        raise InvalidInputError(f"model_hash={model_hash[:80]!r} is not a partner's model")
    link = PartnerLink(security, partner, TIMEOUT_S)
    try:
        for part, name in (("description", MANIFEST_NAME), ("arrays", f"{model_hash}.bin")):
            (directory / name).write_bytes(await link.fetch_model_file(model_hash, part))
    finally:
        await link.close()
    return ModelLocation(model_hash, str(directory)).load_system()


async def _copy_model(job: CopyJob, cluster: Connections) -> None:
    context, (model_hash, stamp_us, copied_until_us) = create_context(cluster), msgspec.structs.astuple(job.model)
    rollout = ModelRollout(context, TIMEOUT_S, lambda message: logger.info("model_copy", progress=message))
    base, previous = await rollout.read_active_model()
    if (await read_stamp(context)).stamp_us >= stamp_us:
        return
    if previous.content_hash != model_hash:
        with tempfile.TemporaryDirectory() as directory:
            source = await _download_model(cluster.security, model_hash, Path(directory))
        system = await asyncio.to_thread(build_successor, previous, source.grid, source.sensors)
        if await asyncio.to_thread(compare_models, previous, system):
            await require_one_release(job.config, cluster.peers, "change the model")
            # The administrator has accepted the end of the overrides that the partner had.
            guard = OverrideGuard(
                context,
                base,
                previous,
                system,
                lambda lines: logger.warning("overrides_end", lines=lines),
                copied_until_us,
            )
            await rollout.retry_request(guard.review_overrides)
            await rollout.apply_model(base, system, guard, stamp_us)
            return
    await adopt_stamp(context, previous.content_hash, stamp_us)


def _run_job(job: CopyJob) -> bytes:
    configure_logging(job.node_name)
    security = Security.for_node(job.config, job.config.get_node(job.node_name))
    security.credentials.offer_registry(job.registry)
    if job.partner_registry is not None:
        security.credentials.offer_partner_registry(job.partner_registry)
    try:
        run_operation(job.config, partial(_copy_model, job), security)
    except OSError as error:
        raise UnavailableError(str(error)) from error
    return b""


if __name__ == "__main__":
    prepare_child(Priority.INTERACTIVE)
    serve_jobs(CopyJob, _run_job)
