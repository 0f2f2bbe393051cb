"""The part of `OperatorClient` that concerns alarms."""

from collections.abc import AsyncIterator, Callable, Sequence
from functools import cached_property

import msgspec

from gridtwin.client.operator_transport import OperatorTransport
from gridtwin.client.operator_update import CurrencyClaim, read_monotonic_clock_s
from gridtwin.protocol.alarms import (
    MAX_COMMAND_ALARM_COUNT,
    Alarm,
    AlarmCommand,
    AlarmHistory,
    AlarmList,
    ShelveCommand,
)


class AlarmClient(OperatorTransport):
    async def list_alarms(self, *, after: int | None = None) -> AlarmList:
        """Return the open alarms, or if possible only those that changed after the revision `after`.

        `age_s` and `stale` include the time that this request took.
        """
        requested_at_s = read_monotonic_clock_s()
        listing = await self.get_typed("/v1/alarms", {"after": after}, AlarmList)
        if listing.age_s is not None:
            claim = CurrencyClaim(requested_at_s, listing.age_s)
            listing.age_s, listing.stale = claim.get_age_s(), listing.stale or claim.is_expired()
        return listing

    async def iterate_closed_alarms(self) -> AsyncIterator[Alarm]:
        """Yield the alarms that have left the list, the most recently closed first."""
        page = None
        while True:
            history = await self.get_typed("/v1/alarms/history", {"page": page}, AlarmHistory)
            for alarm in history.alarms:
                yield alarm
            if (page := history.next_page) is None:
                return

    async def acknowledge_alarms(self, alarms: Sequence[Alarm]) -> list[Alarm]:
        """Return the alarms that changed; one that was annunciated or shelved since it was listed does not."""
        return await self._send_commands("acknowledge", alarms, AlarmCommand)

    async def shelve_alarms(self, alarms: Sequence[Alarm], *, reason: str, duration_s: float) -> list[Alarm]:
        changed = await self._send_commands("shelve", alarms, ShelveCommand, reason=reason, duration_s=duration_s)
        self._shelving_revisions.update((alarm.id, alarm.revision) for alarm in changed)
        return changed

    async def unshelve_alarms(self, alarms: Sequence[Alarm]) -> list[Alarm]:
        return await self.shelve_alarms(alarms, reason="", duration_s=0)

    @cached_property
    def _shelving_revisions(self) -> dict[int, int]:
        """By alarm ID, the revision of this client's last confirmed shelving, which its caller has therefore seen."""
        return {}

    async def _send_commands(
        self, verb: str, alarms: Sequence[Alarm], create_command: Callable[..., AlarmCommand], **fields: object
    ) -> list[Alarm]:
        revisions = {alarm.id: max(alarm.revision, self._shelving_revisions.get(alarm.id, 0)) for alarm in alarms}
        if len(set(revisions.values())) > 1:
            # A command has one revision, the highest, so the node detects only the changes after that one.
            for alarm in (await self.list_alarms(after=min(revisions.values()))).alarms:
                if alarm.id in revisions and not alarm.is_seen_at(revisions[alarm.id]):
                    del revisions[alarm.id]
        changed, ids = [], list(revisions)
        for start in range(0, len(ids), MAX_COMMAND_ALARM_COUNT):
            chunk = ids[start : start + MAX_COMMAND_ALARM_COUNT]
            body = create_command(ids=chunk, revision=max(revisions[alarm_id] for alarm_id in chunk), **fields)
            response = await self.request("POST", f"/v1/alarms/{verb}", body=body)
            changed += msgspec.json.decode(response.body, type=list[Alarm])
        return changed
