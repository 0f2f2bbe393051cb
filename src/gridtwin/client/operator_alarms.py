"""The part of `OperatorClient` that concerns alarms."""

from collections.abc import AsyncIterator, Callable, Sequence
from functools import cached_property
from typing import Self

import msgspec

from gridtwin.client.operator_centres import CentreRouter
from gridtwin.client.operator_update import CurrencyClaim, read_monotonic_clock_s
from gridtwin.errors import CentreChangedError
from gridtwin.protocol.alarms import (
    MAX_COMMAND_ALARM_COUNT,
    Alarm,
    AlarmCommand,
    AlarmHistory,
    AlarmList,
    ShelveCommand,
)


class AlarmClient(CentreRouter):
    _last_listing: tuple[str, int] | None = None

    async def list_alarms(self, *, after: int | None = None) -> AlarmList:
        """Return the open alarms, or if possible only those that changed after the revision `after`.

        `age_s` and `stale` include the time that this request took.
        """
        requested_at_s = read_monotonic_clock_s()
        listing = await self._fetch_listing(after)
        if listing.age_s is not None:
            claim = CurrencyClaim(requested_at_s, listing.age_s)
            listing.age_s, listing.stale = claim.get_age_s(), listing.stale or claim.is_expired()
        return listing

    async def _fetch_listing(self, after: int | None) -> AlarmList:
        """After a change of centres, `after` counts only if it is the revision that was listed last at this centre."""
        if not self.has_two_centres:
            return self._name_centre(await self.get_typed("/v1/alarms", {"after": after}, AlarmList))
        listing = None
        if after is not None and (not self.has_changed_centres or self._last_listing == (self.centre, after)):
            response = await self._request_until_change("GET", "/v1/alarms", {"after": after}, None)
            listing = None if response is None else msgspec.json.decode(response.body, type=AlarmList)
        listing = listing or await self.get_typed("/v1/alarms", {}, AlarmList)
        self._last_listing = self.centre, listing.revision
        return self._name_centre(listing)

    def _name_centre(self, listing: AlarmList) -> AlarmList:
        listing.alarms = self._name_alarms(listing.alarms)
        return listing

    def _name_alarms(self, alarms: list[Alarm]) -> list[Alarm]:
        return [msgspec.structs.replace(alarm, centre=self.centre) for alarm in alarms] if self.centre else alarms

    async def iterate_closed_alarms(self) -> AsyncIterator[Alarm]:
        """Yield the alarms that have left the list, the most recently closed first."""
        client, page = self, None
        while True:
            history = await client.get_typed("/v1/alarms/history", {"page": page}, AlarmHistory)
            client = client.get_centre_client()
            for alarm in client._name_alarms(history.alarms):
                yield alarm
            if (page := history.next_page) is None:
                return

    async def acknowledge_alarms(self, alarms: Sequence[Alarm]) -> list[Alarm]:
        """Return the alarms that changed; one that was annunciated or shelved since it was listed does not."""
        return await self._get_issuer(alarms)._send_commands("acknowledge", alarms, AlarmCommand)

    async def shelve_alarms(self, alarms: Sequence[Alarm], *, reason: str, duration_s: float) -> list[Alarm]:
        client = self._get_issuer(alarms)
        changed = await client._send_commands("shelve", alarms, ShelveCommand, reason=reason, duration_s=duration_s)
        client._shelving_revisions.update((alarm.id, alarm.revision) for alarm in changed)
        return changed

    async def unshelve_alarms(self, alarms: Sequence[Alarm]) -> list[Alarm]:
        return await self.shelve_alarms(alarms, reason="", duration_s=0)

    def _get_issuer(self, alarms: Sequence[Alarm]) -> Self:
        """Return the client of the centre that has listed `alarms`."""
        names = {alarm.centre for alarm in alarms if alarm.centre}
        if len(names) > 1 or (names and self.centre and names != {self.centre}):
            raise CentreChangedError(
                f"the alarms are of centre={min(names - {self.centre})!r}, but the client uses {self.centre!r}; "
                "list them again"
            )
        return self.get_centre_client() if names else self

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
        return self._name_alarms(changed)
