"""Keeps a centre's model equal to the newest that either centre has applied.

One API node at a time starts a child process, which does what `gridtwin model apply` does with the partner's model.
"""

import asyncio
import contextlib
import time
from functools import partial

import msgspec
import structlog
from msgspec.structs import replace

from gridtwin.centres.link import PartnerLink
from gridtwin.errors import GridtwinError, UnavailableError
from gridtwin.protocol.centres import ModelReply
from gridtwin.rollout.stamps import read_stamp, update_partner_state
from gridtwin.runtime.config import ClusterConfig
from gridtwin.runtime.context import NodeContext
from gridtwin.runtime.jobs import JobProcess
from gridtwin.runtime.launcher import get_module_command

CHILD_MODULE = "gridtwin.cli.model_copy"
TURN_KEY = "centres/model-turn"
TURN_DURATION_US = 10_000_000
"""A turn only saves work: of two concurrent changes, the sequencer activates one."""
COPY_TIMEOUT_S = 600.0
RETRY_DELAY_S = 30.0

logger = structlog.get_logger()


class CopyJob(msgspec.Struct):
    config: ClusterConfig
    node_name: str
    registry: bytes
    partner_registry: bytes | None
    model: ModelReply


class ModelCopier:
    def __init__(self, context: NodeContext, link: PartnerLink) -> None:
        self.is_behind = False
        """As of the partner's last answer."""
        self._context, self._link = context, link
        self._failure, self._retry_at_s = "", 0.0

    async def follow_partner(self, copied_until_us: int) -> None:
        """`copied_until_us` is that of the node's OverrideCopier. Raises UnavailableError while the models differ."""
        update_state = partial(update_partner_state, self._context)
        await update_state(lambda state: replace(state, copied_until_us=max(state.copied_until_us, copied_until_us)))
        own = await read_stamp(self._context)
        try:
            other = await self._link.fetch_model()
        except UnavailableError:
            await update_state(lambda state: replace(state, failed_stamp_us=state.stamp_us))
            raise
        await update_state(lambda state: replace(state, stamp_us=other.stamp_us))
        is_different = other.model_hash != own.model_hash
        self.is_behind = is_different and other.stamp_us > own.stamp_us
        if other.stamp_us > own.stamp_us and time.monotonic() >= self._retry_at_s and await self._take_turn():
            self._failure = await self._run_child(other)
            self._retry_at_s = time.monotonic() + RETRY_DELAY_S * bool(self._failure)
            if self._failure:
                await update_state(lambda state: replace(state, failed_stamp_us=other.stamp_us))
        if self.is_behind:
            raise UnavailableError(
                f"the partner has a newer model{self._failure and ', whose copy failed: '}{self._failure}"
            )
        if is_different and other.stamp_us < own.stamp_us:
            raise UnavailableError("the partner has not copied this centre's model yet")

    async def _take_turn(self) -> bool:
        context = self._context
        entry, now_us = await context.metadata.get(TURN_KEY), context.clock.get_time_us()
        name, time_us = msgspec.json.decode(entry.value, type=tuple[str, int]) if entry else ("", 0)
        if name != context.node.name and abs(now_us - time_us) < TURN_DURATION_US:
            return False
        value = msgspec.json.encode((context.node.name, now_us))
        return await context.metadata.compare_and_swap(TURN_KEY, entry.revision if entry else 0, value) is not None

    async def _run_child(self, model: ModelReply) -> str:
        """Return the cause of a failure, or an empty string."""
        context, verifier = self._context, self._context.security.credentials
        assert verifier.signed is not None
        partner_data = verifier.partner_signed.data if verifier.partner_signed else None
        job = CopyJob(context.config, context.node.name, verifier.signed.data, partner_data, model)
        logger.info("model_copy_started", model_hash=model.model_hash)
        child = JobProcess("model copy", get_module_command(CHILD_MODULE), COPY_TIMEOUT_S, max_sleep_s=COPY_TIMEOUT_S)
        copying = asyncio.create_task(child.run_job(job))
        try:
            while not (await asyncio.wait([copying], timeout=TURN_DURATION_US / 3e6))[0]:
                with contextlib.suppress(UnavailableError):
                    await self._take_turn()
            copying.result()
        except (GridtwinError, OSError) as error:
            return str(error)
        finally:
            copying.cancel()
            child.stop()
        return ""
