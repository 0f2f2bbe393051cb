"""An API node's part in alarms. One node at a time evaluates versions, in a low-priority child process."""

import asyncio
import math
import time
from collections import Counter
from functools import partial
from typing import TYPE_CHECKING, get_args

import msgspec
import structlog
from prometheus_client import Gauge

from gridtwin.alarms.store import AlarmStore, EvaluationLostError, Progress
from gridtwin.alarms.table import AlarmTable
from gridtwin.api.currency import SharedHeadReader
from gridtwin.api.render_jobs import EvaluateAlarms
from gridtwin.api.renderer import Renderer
from gridtwin.errors import GridtwinError
from gridtwin.protocol.alarms import AlarmState, Condition
from gridtwin.versions.manifest import Manifest

if TYPE_CHECKING:
    from gridtwin.api.services import Services

EVALUATION_INTERVAL_S = 0.5
TAKEOVER_TIMEOUT_S = 2.0
"""A node starts to evaluate when no other has committed an evaluation for this long."""
CATCH_UP_FRACTION = 0.05
"""After an interruption, each evaluation advances by at least this fraction of the lag, so a long one is sampled."""
BACKUP_INTERVAL_S = 10.0
"""Conditions need no backup at every commit: a restored list evaluates the versions since its backup again."""
WARNING_INTERVAL_S = 10.0
MAX_COMMIT_CONDITION_COUNT = 500
"""A flood is committed in pieces, each of which holds the event loop for a few milliseconds."""

ALARMS = Gauge("gridtwin_alarms", "Alarms in the list.", ["state"])
ALARM_AGE_SECONDS = Gauge("gridtwin_alarm_age_seconds", "Age of the newest version that was evaluated for alarms.")

logger = structlog.get_logger()


class AlarmService:
    def __init__(self, services: "Services", renderer: Renderer) -> None:
        context = services.context
        self.store = AlarmStore(context.metadata, services.blobs, context.clock.get_time_us)
        self.tables = SharedHeadReader(self.store.refresh_table)
        self._services = services
        self._renderer = renderer
        self._tracked: Progress | None = None
        """What the child has evaluated last, if all of its result is committed."""

    def get_age_s(self) -> float | None:
        progress = self.store.progress
        return max(0.0, (self._services.currency.get_present_us() - progress.as_of_us) / 1e6) if progress else None

    async def run(self) -> None:
        try:
            await asyncio.gather(self.tables.run(), self._keep_evaluating())
        finally:
            await self._renderer.close()

    async def _keep_evaluating(self) -> None:
        seen_progress, seen_at_s, next_warning_s = None, time.monotonic(), time.monotonic() + WARNING_INTERVAL_S
        next_backup_s = 0.0
        while True:
            started_at_s, is_behind = time.monotonic(), False
            try:
                table = await self.tables.get_head()
                self._export_metrics(table)
                if self.store.progress != seen_progress:
                    seen_progress, seen_at_s = self.store.progress, started_at_s
                is_leader = seen_progress is not None and seen_progress == self._tracked
                if is_leader or started_at_s - seen_at_s >= TAKEOVER_TIMEOUT_S:
                    now_us = self._services.context.clock.get_time_us()
                    if table.plan_expiry(now_us):
                        await self.store.commit_alarms(partial(AlarmTable.plan_expiry, now_us=now_us))
                    is_behind = await self._evaluate_next_version()
                    await self.store.archive_page()
                    if started_at_s >= next_backup_s:
                        next_backup_s = started_at_s + BACKUP_INTERVAL_S
                        await self.store.store_backup()
            except EvaluationLostError:
                logger.info("alarm_evaluation_moved")
            except GridtwinError as error:
                if started_at_s >= next_warning_s:
                    logger.warning("alarm_evaluation_failed", error=str(error))
                    next_warning_s = started_at_s + WARNING_INTERVAL_S
            await asyncio.sleep(0 if is_behind else started_at_s + EVALUATION_INTERVAL_S - time.monotonic())

    def _export_metrics(self, table: AlarmTable) -> None:
        counts = Counter(alarm.state for alarm in table.open.values())
        for state in get_args(AlarmState)[:-1]:
            ALARMS.labels(state).set(counts[state])
        ALARM_AGE_SECONDS.set(math.inf if (age_s := self.get_age_s()) is None else age_s)

    async def _evaluate_next_version(self) -> bool:
        """Return whether that version was not the latest."""
        head, base = await self._services.heads.get_head(), self.store.progress
        if base is not None and head.version <= base.version:
            return False
        try:
            manifest = await self._choose_version(head, base)
            job = await self._create_job(manifest)
        except GridtwinError:
            # An old version that cannot be read must not hold up the alarms of the present.
            manifest, job = head, await self._create_job(head)
        tracked, self._tracked = self._tracked, None
        conditions = await self._run_job(job) if tracked is not None and tracked == base else None
        if conditions is None:
            alarms = (alarm for alarm in self.store.table.open.values() if alarm.ended_at is None)
            conditions = await self._run_job(msgspec.structs.replace(job, active=tuple(alarms)))
        assert conditions is not None
        progress = Progress(manifest.version, manifest.as_of_us)
        for start in range(0, max(len(conditions), 1), MAX_COMMIT_CONDITION_COUNT):
            plan = partial(AlarmTable.plan_conditions, conditions=conditions[start:][:MAX_COMMIT_CONDITION_COUNT])
            await self.store.commit_alarms(plan, (base, progress))
            base = progress
        self._tracked = progress
        return manifest.version < head.version

    async def _choose_version(self, head: Manifest, base: Progress | None) -> Manifest:
        """Return the head, or after an interruption a version that was missed."""
        lag_s = 0.0 if base is None else (head.as_of_us - base.as_of_us) / 1e6
        if base is None or lag_s <= 3 * EVALUATION_INTERVAL_S:
            return head
        fraction = max(EVALUATION_INTERVAL_S / lag_s, CATCH_UP_FRACTION)
        return await self._services.reader.get_manifest(
            base.version + math.ceil(fraction * (head.version - base.version))
        )

    async def _create_job(self, manifest: Manifest) -> EvaluateAlarms:
        source, records = await self._services.read_version(manifest, self._services.resolve_areas(None))
        return EvaluateAlarms(source, tuple((record.has_frame, record.silent_gateways) for record in records))

    async def _run_job(self, job: EvaluateAlarms) -> list[Condition] | None:
        return msgspec.msgpack.decode(b"".join(await self._renderer.render(job)), type=list[Condition] | None)
