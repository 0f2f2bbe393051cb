"""An API node's copying from the partner centre. Every API node copies, so the loss of one delays nothing."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial

import msgspec
import structlog
from prometheus_client import Gauge

from gridtwin.alarms.copying import PartnerAlarms
from gridtwin.alarms.store import AlarmStore
from gridtwin.centres.circuits import CircuitIds
from gridtwin.centres.credential_copier import copy_credentials
from gridtwin.centres.link import PartnerLink
from gridtwin.centres.model_copier import ModelCopier
from gridtwin.centres.override_copier import OverrideCopier, OverrideSource
from gridtwin.errors import GridtwinError
from gridtwin.log.head.manifest import Manifest
from gridtwin.protocol.operator import PairStatus
from gridtwin.runtime.context import NodeContext
from gridtwin.runtime.partner import Partner

POLL_INTERVAL_S = 0.5
MODEL_POLL_INTERVAL_S = 1.0
SUBJECTS = ("overrides", "alarms", "credentials", "model")

SYNCHRONIZED = Gauge("gridtwin_centre_synchronized", "1 while this is copied from the partner centre.", ["subject"])

logger = structlog.get_logger()


class Pairing:
    """With one partner at one list of addresses."""

    def __init__(self, context: NodeContext, partner: Partner, source: OverrideSource, alarms: AlarmStore) -> None:
        self.partner, self.circuits = partner, CircuitIds()
        self._context, self._alarm_store = context, alarms
        self._link = PartnerLink(context.security, partner)
        self.overrides = OverrideCopier(source, self._link, context.clock.get_time_us)
        self._models = ModelCopier(context, self._link)
        self._alarms = PartnerAlarms()
        self._confirmed_order = (0, 0)
        """Of the newest registry of this centre that the partner is known to have."""
        self._problems: dict[str, str | None] = dict.fromkeys(SUBJECTS, "no answer has arrived yet")

    def describe_version(self, model_hash: str, as_of_us: int) -> PairStatus:
        is_confirmed = self.overrides.is_confirmed(model_hash, as_of_us)
        return PairStatus(self.partner.own_name, self.partner.name, not is_confirmed, self._models.is_behind)

    def get_status(self) -> dict[str, object]:
        return {
            "centre": self.partner.own_name,
            "problems": {subject: text for subject, text in self._problems.items() if text is not None},
            "confirmed_registry": [*self._confirmed_order],
        }

    async def run(self) -> None:
        try:
            async with asyncio.TaskGroup() as group:
                group.create_task(self.overrides.run())
                group.create_task(self._repeat("overrides", self._check_overrides))
                group.create_task(self._repeat("alarms", self._copy_alarm_commands))
                group.create_task(self._repeat("credentials", self._copy_credentials))
                group.create_task(self._repeat("model", self._copy_model, MODEL_POLL_INTERVAL_S))
        finally:
            SYNCHRONIZED.clear()
            await self._link.close()

    async def _repeat(
        self, subject: str, copy: Callable[[], Awaitable[None]], interval_s: float = POLL_INTERVAL_S
    ) -> None:
        while True:
            problem = None
            try:
                await copy()
            except GridtwinError as error:
                problem = str(error)
            except Exception as error:  # Nothing that the partner sends may end the API nodes of this centre too.
                problem = repr(error)
                if problem != self._problems[subject]:
                    logger.exception("centre_copy_failed", subject=subject)
            if (problem is None) != (self._problems[subject] is None):
                log = logger.info if problem is None else logger.warning
                log("centre_not_synchronized" if problem else "centre_synchronized", subject=subject, cause=problem)
            self._problems[subject] = problem
            SYNCHRONIZED.labels(subject).set(problem is None)
            await asyncio.sleep(interval_s)

    async def _check_overrides(self) -> None:
        if self.overrides.problem is not None:
            raise GridtwinError(self.overrides.problem)

    async def _copy_model(self) -> None:
        await self._models.follow_partner(self.overrides.copied_until_us)

    async def _copy_credentials(self) -> None:
        order = self._context.security.credentials.registry.order
        await copy_credentials(self._context, self._link)
        self._confirmed_order = order

    async def _copy_alarm_commands(self) -> None:
        reply, now_us = await self._link.fetch_alarms(self._alarms.revision), self._context.clock.get_time_us()
        self._alarms.apply_reply(reply, now_us)
        circuit_ids = await self.circuits.load_ids(self._context.system)
        plan = partial(self._alarms.plan_copies, now_us=now_us, circuit_ids=circuit_ids)
        if plan(self._alarm_store.table):  # The node's evaluation keeps that table current.
            await self._alarm_store.commit_command(plan)


class PairingService:
    """Follows the registry, so a cluster is paired and unpaired without a restart. Without a partner it is idle."""

    def __init__(self, context: NodeContext, source: OverrideSource, alarms: AlarmStore) -> None:
        self.pairing: Pairing | None = None
        self._context, self._source, self._alarms = context, source, alarms
        self._has_changed = asyncio.Event()
        context.security.credentials.add_revocation_listener(self._follow_registry)
        self._follow_registry()

    def describe_version(self, manifest: Manifest) -> PairStatus | msgspec.UnsetType:
        pairing = self.pairing
        return msgspec.UNSET if pairing is None else pairing.describe_version(manifest.model_hash, manifest.as_of_us)

    def get_status(self) -> dict[str, object]:
        return {} if self.pairing is None else self.pairing.get_status()

    async def run(self) -> None:
        while True:
            self._has_changed.clear()
            async with asyncio.TaskGroup() as group:
                task = None if self.pairing is None else group.create_task(self.pairing.run())
                await self._has_changed.wait()
                if task is not None:
                    task.cancel()

    def _follow_registry(self) -> None:
        partner = self._context.security.credentials.registry.partner
        if partner != (self.pairing.partner if self.pairing else None):
            self.pairing = None if partner is None else Pairing(self._context, partner, self._source, self._alarms)
            self._has_changed.set()
