"""`gridtwin alarms`: list, acknowledge and shelve alarms."""

from collections.abc import Awaitable, Callable, Iterable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from gridtwin.cli.client_options import ProfileOption, open_client
from gridtwin.errors import InvalidInputError, NotFoundError
from gridtwin.protocol.alarms import MAX_SHELF_DURATION_S, Alarm

if TYPE_CHECKING:
    from gridtwin.client.operator import OperatorClient

MAX_PRINTED_GAP_COUNT = 3

JsonOption = Annotated[bool, typer.Option("--json", help="Print one JSON object per alarm.")]
IdsArgument = Annotated[list[int], typer.Argument(metavar="ID...", help="As `gridtwin alarms list` prints them.")]
RevisionOption = Annotated[
    int | None,
    typer.Option(help="Of the list that you saw. Required for an alarm that has escalated or left the shelf."),
]


def _print_alarms(
    profile: Path,
    query: Callable[["OperatorClient"], Awaitable[Iterable[Alarm]]],
    as_json: bool = False,
    ids: list[int] | None = None,
) -> None:
    import asyncio

    async def run_query() -> Iterable[Alarm]:
        async with open_client(profile, ids) as client:
            return await query(client)

    for alarm in asyncio.run(run_query()):
        typer.echo(msgspec.json.encode(alarm) if as_json else _format_alarm(alarm))


def _format_alarm(alarm: Alarm) -> str:
    notes = [alarm.cause]
    if (worst := alarm.worst) is not None:
        value = f"{'at least ' * worst.is_lower_bound}{worst.value:.4g}"
        notes.append(f"worst {value} +/- {worst.sigma:.2g} ({worst.label}), limit {worst.limit:g}")
    notes += ["now unknown"] * alarm.is_unknown + [f"ended {alarm.ended_at}"] * bool(alarm.ended_at)
    notes += [f"acknowledged by {alarm.acknowledged_by}"] * bool(alarm.acknowledged_by)
    notes += [f"shelved by {alarm.shelved_by} until {alarm.shelved_until}"] * bool(alarm.shelved_by)
    line = f"{alarm.id:6}  {alarm.priority:6}  {alarm.state:14}  {alarm.started_at:27}  {alarm.kind} {alarm.name}"
    return "".join(character if character.isprintable() else "?" for character in f"{line}: {'; '.join(notes)}")


async def _find_alarms(
    client: "OperatorClient", ids: list[int], revision: int | None, *, hides_alarms: bool
) -> list[Alarm]:
    """Refuse an alarm that has changed after `revision`, or without one, a command that may hide an unseen change."""
    listing = await client.list_alarms()
    alarms = {alarm.id: alarm for alarm in listing.alarms}
    if missing := [alarm_id for alarm_id in ids if alarm_id not in alarms]:
        raise NotFoundError(f"alarm id={missing[0]} is not in the list; it may have closed or recurred")
    selected = [alarms[alarm_id] for alarm_id in ids]
    for alarm in selected:
        if revision is not None and not alarm.is_seen_at(revision):
            change = f"has escalated, or entered or left the shelf, since revision={revision}"
        elif revision is None and hides_alarms and alarm.annunciated_revision != alarm.raised_revision:
            change = "may have escalated or left the shelf since you saw it"
        else:
            continue
        raise InvalidInputError(
            f"alarm id={alarm.id} {change}; nothing was changed. Check it, and repeat the command with "
            f"--revision {listing.revision}:\n" + "\n".join(map(_format_alarm, selected))
        )
    return selected


def list_alarms(profile: ProfileOption, as_json: JsonOption = False) -> None:
    """Print the open alarms, by priority and then newest first."""
    from gridtwin.alarms.table import PRIORITY_RANKS

    async def query(client: "OperatorClient") -> list[Alarm]:
        listing = await client.list_alarms()
        state = "STALE, alarms may be missing" if listing.stale else "current"
        position = f"revision {listing.revision}, version {listing.version}, as of {listing.as_of}"
        typer.echo(f"{len(listing.alarms)} alarms at {position}: {state}", err=True)
        for gap in listing.gaps[-MAX_PRINTED_GAP_COUNT:]:
            sampling = f"samples were up to {gap.max_interval_s:.0f} s apart"
            typer.echo(f"Brief alarms may be missing from {gap.start} to {gap.end}: {sampling}", err=True)
        return sorted(listing.alarms, key=lambda alarm: (PRIORITY_RANKS[alarm.priority], -alarm.id))

    _print_alarms(profile, query, as_json)


def list_closed_alarms(
    profile: ProfileOption,
    limit: Annotated[int, typer.Option(min=1, help="The most alarms to print.")] = 100,
    as_json: JsonOption = False,
) -> None:
    """Print the alarms that have left the list, the most recently closed first."""

    async def query(client: "OperatorClient") -> list[Alarm]:
        alarms = []
        async for alarm in client.iterate_closed_alarms():
            alarms.append(alarm)
            if len(alarms) == limit:
                break
        return alarms

    _print_alarms(profile, query, as_json)


def acknowledge_alarms(ids: IdsArgument, profile: ProfileOption, revision: RevisionOption = None) -> None:
    """Acknowledge alarms, and print those that changed."""

    async def query(client: "OperatorClient") -> list[Alarm]:
        return await client.acknowledge_alarms(await _find_alarms(client, ids, revision, hides_alarms=True))

    _print_alarms(profile, query, ids=ids)


def shelve_alarms(
    ids: IdsArgument,
    profile: ProfileOption,
    minutes: Annotated[float, typer.Option(min=0, max=MAX_SHELF_DURATION_S // 60, help="0 ends the shelving.")],
    reason: Annotated[str, typer.Option(help="Required, unless --minutes is 0.")] = "",
    revision: RevisionOption = None,
) -> None:
    """Shelve alarms and their recurrences for a time, and print those that changed."""

    async def query(client: "OperatorClient") -> list[Alarm]:
        alarms = await _find_alarms(client, ids, revision, hides_alarms=minutes > 0)
        return await client.shelve_alarms(alarms, reason=reason, duration_s=60 * minutes)

    _print_alarms(profile, query, ids=ids)


def register(app: typer.Typer) -> None:
    group = typer.Typer(no_args_is_help=True, help="List, acknowledge and shelve alarms.")
    group.command("list")(list_alarms)
    group.command("history")(list_closed_alarms)
    group.command("acknowledge")(acknowledge_alarms)
    group.command("shelve")(shelve_alarms)
    app.add_typer(group, name="alarms")
