"""The part of `OperatorClient` that concerns alarms."""

from collections.abc import AsyncIterator, Callable, Sequence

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
        """Return the alarms that changed; one that has escalated since it was listed does not. Needs an operator."""
        return await self._send_commands("acknowledge", alarms, AlarmCommand)

    async def shelve_alarms(self, alarms: Sequence[Alarm], *, reason: str, duration_s: float) -> list[Alarm]:
        return await self._send_commands("shelve", alarms, ShelveCommand, reason=reason, duration_s=duration_s)

    async def unshelve_alarms(self, alarms: Sequence[Alarm]) -> list[Alarm]:
        return await self.shelve_alarms(alarms, reason="", duration_s=0)

    async def _send_commands(
        self, verb: str, alarms: Sequence[Alarm], create_command: Callable[..., AlarmCommand], **fields: object
    ) -> list[Alarm]:
        changed = []
        for start in range(0, len(alarms), MAX_COMMAND_ALARM_COUNT):
            chunk = alarms[start : start + MAX_COMMAND_ALARM_COUNT]
            revision = max(alarm.revision for alarm in chunk)
            body = create_command(ids=[alarm.id for alarm in chunk], revision=revision, **fields)
            response = await self.request("POST", f"/v1/alarms/{verb}", body=body)
            changed += msgspec.json.decode(response.body, type=list[Alarm])
        return changed
