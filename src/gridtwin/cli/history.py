"""`gridtwin history`: query the past."""

import re
import sys
from collections.abc import Awaitable, Callable, Iterable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, TypeVar

import msgspec
import typer

from gridtwin.cli.client_options import AreasOption, ProfileOption, open_client, parse_areas
from gridtwin.cli.options import EXPORT_HELP
from gridtwin.errors import InvalidInputError
from gridtwin.model.times import format_time, parse_time
from gridtwin.protocol import history as wire
from gridtwin.protocol.names import find_element_id
from gridtwin.protocol.operator import ClusterTime, ReadingPage, VersionReport

if TYPE_CHECKING:
    from gridtwin.client.operator import OperatorClient

Result = TypeVar("Result")

TIME_HELP = "In RFC 3339, or as an age such as 30s, 10m or 4h."
TimeOption = Annotated[str, typer.Option(help=TIME_HELP)]
OptionalTimeOption = Annotated[str | None, typer.Option(help=f"{TIME_HELP} By default the version's as-of time.")]
KnownAtOption = Annotated[int | None, typer.Option(help="The version whose readings count; by default the latest.")]
ElementOption = Annotated[str | None, typer.Option(metavar="ID", help="An ID, or a name as the console prints it.")]
NameOption = Annotated[str | None, typer.Option(metavar="ID")]
LimitOption = Annotated[int, typer.Option(help="The most items to list.")]
JsonOption = Annotated[bool, typer.Option("--json", help="Print the whole answer as JSON.")]

QUERY_TIMEOUT_S = 300.0
READING_PAGE_SIZE = 2000
_UNIT_US = {"s": 10**6, "m": 60 * 10**6, "h": 3600 * 10**6, "d": 86_400 * 10**6}


class _Session:
    def __init__(self, client: "OperatorClient", now_us: int, element_ids: dict[str, Any]) -> None:
        self.client = client
        self.element_ids = element_ids
        """The parameters bus_id, branch_id and breaker_id, for the elements that the options name."""
        self._now_us = now_us

    def parse_time(self, text: str, option: str) -> int:
        if (match := re.fullmatch(r"(\d{1,9}(?:\.\d{1,6})?)([smhd])", text)) is None:
            return parse_time(text, option)
        return max(1, self._now_us - round(float(match[1]) * _UNIT_US[match[2]]))

    def parse_optional_time(self, text: str | None, option: str) -> int | None:
        return None if text is None else self.parse_time(text, option)


def _run_query(
    profile: Path,
    query: Callable[[_Session], Awaitable[Result]],
    time: str | None = None,
    known_at: int | None = None,
    **elements: str | None,
) -> Result:
    """`elements` are resolved in the model of `time` as known at `known_at`, whose IDs the query takes."""
    import asyncio

    async def run_with_client() -> Result:
        async with open_client(profile, known_at) as client:
            now_us = parse_time((await client.get_typed("/v1/time", {}, ClusterTime)).time)
            client.timeout_s = QUERY_TIMEOUT_S
            time_us = _Session(client, now_us, {}).parse_optional_time(time, "--time or --end")
            element_ids = {
                f"{kind}_id": find_element_id(await client.get_past_model(time_us, known_at), kind, text)
                for kind, text in elements.items()
                if text is not None
            }
            return await query(_Session(client, now_us, element_ids))

    return asyncio.run(run_with_client())


def _print_answer(answer: msgspec.Struct, lines: Iterable[str], as_json: bool) -> None:
    typer.echo(msgspec.json.encode(answer) if as_json else "\n".join(lines))


def write_past_state(
    profile: ProfileOption,
    time: TimeOption,
    output: Annotated[Path, typer.Option(help=EXPORT_HELP)],
    known_at: KnownAtOption = None,
    areas: AreasOption = None,
) -> None:
    """Write the state at a past time, as known at a version, to a file."""
    from gridtwin.model.export import get_file_format
    from gridtwin.model.files import write_file

    file_format, area_list = get_file_format(output), parse_areas(areas)

    async def download_state(session: _Session) -> None:
        time_us = session.parse_time(time, "--time")
        version = (await session.client.get_status()).version if known_at is None else known_at
        write_file(output, [await session.client.export_past_state(time_us, version, area_list, file_format)])
        typer.echo(f"Wrote the state as of {format_time(time_us)}, as known at version {version}, to {output}")

    _run_query(profile, download_state, known_at=known_at)


def show_version(profile: ProfileOption, time: TimeOption, as_json: JsonOption = False) -> None:
    """Print the version that operators saw at a time."""
    info = _run_query(profile, lambda session: session.client.find_version_at(session.parse_time(time, "--time")))
    _print_answer(info, [f"Version {info.version}, as of {info.as_of}, published at {info.committed_at}"], as_json)


def show_changes(
    profile: ProfileOption,
    time: TimeOption,
    from_version: Annotated[int, typer.Option(help="The earlier version.")],
    to_version: KnownAtOption = None,
    areas: AreasOption = None,
    limit: LimitOption = 20,
    as_json: JsonOption = False,
) -> None:
    """Print how the state at a time was revised between two versions, and the late readings responsible."""
    area_list = parse_areas(areas)
    report = _run_query(
        profile,
        lambda session: session.client.list_changes(
            session.parse_time(time, "--time"), from_version, to_version, area_list, limit=limit
        ),
        known_at=from_version,
    )
    _print_answer(report, _format_changes(report), as_json)


def show_series(
    profile: ProfileOption,
    quantity: Annotated[str, typer.Argument(help="Such as voltage_pu, p_from_mw or position.")],
    start: TimeOption,
    end: OptionalTimeOption = None,
    bus: ElementOption = None,
    branch: ElementOption = None,
    breaker: ElementOption = None,
    known_at: KnownAtOption = None,
    point_count: Annotated[int, typer.Option(help="The number of evenly spaced times.")] = 10,
    published: Annotated[bool, typer.Option("--published", help="Show what operators saw, without revision.")] = False,
    as_json: JsonOption = False,
) -> None:
    """Print one value of a bus, branch or breaker over a time range."""
    series = _run_query(
        profile,
        lambda session: session.client.get_series(
            quantity,
            session.parse_time(start, "--start"),
            session.parse_optional_time(end, "--end"),
            **session.element_ids,
            known_at=known_at,
            point_count=point_count,
            revised=not published,
        ),
        time=end,
        known_at=known_at,
        bus=bus,
        branch=branch,
        breaker=breaker,
    )
    title = f"{quantity} of {series.element_kind} {series.element_id}, up to {_format_heading(series)}"
    rows = (f"{point.as_of:27}  version {point.version}  {_format_value(point)}" for point in series.points)
    _print_answer(series, [title, *rows], as_json)


def show_events(
    profile: ProfileOption,
    start: TimeOption = "10m",
    end: OptionalTimeOption = None,
    known_at: KnownAtOption = None,
    areas: AreasOption = None,
    breaker: ElementOption = None,
    limit: LimitOption = 100,
    as_json: JsonOption = False,
) -> None:
    """Print the reported breaker operations, newest first. Changes in quick succession share a line."""
    area_list = parse_areas(areas)
    report = _run_query(
        profile,
        lambda session: session.client.list_breaker_events(
            session.parse_time(start, "--start"),
            session.parse_optional_time(end, "--end"),
            known_at=known_at,
            areas=area_list,
            **session.element_ids,
            limit=limit,
        ),
        time=end,
        known_at=known_at,
        breaker=breaker,
    )
    _print_answer(report, _format_events(report), as_json)


def show_provenance(
    profile: ProfileOption,
    bus: ElementOption = None,
    branch: ElementOption = None,
    breaker: ElementOption = None,
    known_at: KnownAtOption = None,
    time: OptionalTimeOption = None,
    as_json: JsonOption = False,
) -> None:
    """Print the readings behind the values of a bus, branch or breaker, and why each value has its label."""
    provenance = _run_query(
        profile,
        lambda session: session.client.get_provenance(
            **session.element_ids,
            version=known_at,
            time_us=session.parse_optional_time(time, "--time"),
        ),
        time=time,
        known_at=known_at,
        bus=bus,
        branch=branch,
        breaker=breaker,
    )
    _print_answer(provenance, _format_provenance(provenance), as_json)


def show_readings(
    profile: ProfileOption,
    start: TimeOption,
    end: Annotated[str, typer.Option(help=f"Exclusive. {TIME_HELP}")] = "0s",
    sensor: NameOption = None,
    gateway: NameOption = None,
) -> None:
    """Print the stored readings of one sensor or gateway by event time, one JSON object per line."""
    if (sensor is None) == (gateway is None):
        raise InvalidInputError("expected exactly one of --sensor and --gateway")

    async def print_pages(session: _Session) -> None:
        parameters: dict[str, str | int | None] = {
            "sensor_id": sensor,
            "gateway_id": gateway,
            "start": format_time(session.parse_time(start, "--start")),
            "end": format_time(session.parse_time(end, "--end")),
            "limit": READING_PAGE_SIZE,
        }
        while True:
            page = await session.client.get_typed("/v1/readings", parameters, ReadingPage)
            sys.stdout.write(msgspec.json.Encoder().encode_lines(page.readings).decode())
            if page.next_after is None:
                return
            parameters["after"] = page.next_after

    _run_query(profile, print_pages)


def _format_heading(answer: wire.Series | wire.ChangeReport | wire.BreakerEventReport | wire.Provenance) -> str:
    heading = f"{answer.as_of}, as known at version {answer.version}"
    if isinstance(answer, VersionReport) and answer.stale:
        return f"{heading} (STALE: {answer.age_s:.1f} s old, later changes are missing)"
    if isinstance(answer, VersionReport) and answer.stale_areas:
        return f"{heading} (areas {answer.stale_areas} are STALE)"
    return heading


def _format_value(value: wire.LabelledValue) -> str:
    if value.value is None:
        return f"unknown ({value.reason})"
    text = f"{value.value:.6g} +/- {value.sigma:.2g}" if isinstance(value.value, float) else str(value.value).lower()
    return f"{text} ({', '.join([value.label, *value.flags])})"


def _format_reading(reading: wire.SensorReading) -> str:
    value = f"{reading.value:.6g}" if isinstance(reading.value, float) else reading.value
    notes = [f"{reading.age_s:.3f} s old", *reading.quality, *["conflict"] * reading.is_conflict]
    return f"{reading.sensor_id}  {reading.kind} = {value} ({', '.join(notes)})"


def _format_changes(report: wire.ChangeReport) -> Iterator[str]:
    yield f"State as of {_format_heading(report)}, compared with version {report.from_version}"
    yield f"{report.change_count} values changed"
    for change in report.changes:
        subject = f"{change.element_kind} {change.element_id} {change.quantity}"
        yield f"  {subject}: {_format_value(change.before)} -> {_format_value(change.after)}"
    yield f"{report.late_reading_count} sensors have a late reading"
    yield from (f"  {_format_reading(reading)}" for reading in report.late_readings)


def _format_events(report: wire.BreakerEventReport) -> Iterator[str]:
    yield f"{report.event_count} reported changes in {report.group_count} groups, up to {_format_heading(report)}"
    for group in report.groups:
        positions: list[str] = [group.previous_position, *group.positions]
        if group.change_count > len(group.positions):
            positions += ["..."] * (group.change_count > 1) + [group.position]
        line = f"{group.last_event_time:27}  {group.breaker_id}  {' -> '.join(positions)}"
        if group.change_count > 1:
            line += f" ({'chatter: ' * group.is_chatter}{group.change_count} changes since {group.first_event_time})"
        is_exact = (group.earliest_time, group.last_earliest_time) == (group.first_event_time, group.last_event_time)
        if group.earliest_time and not is_exact:
            line += f" (happened between {group.earliest_time} and {group.last_event_time})"
        yield line


def _format_provenance(provenance: wire.Provenance) -> Iterator[str]:
    yield f"{provenance.element_kind.capitalize()} {provenance.element_id} as of {_format_heading(provenance)}"
    yield from (f"  {name}: {_format_value(value)}. {value.explanation}" for name, value in provenance.values.items())
    for title, readings in (("Readings", provenance.readings), ("Adjacent readings", provenance.adjacent_readings)):
        yield f"{title}: {len(readings)}"
        for reading in readings:
            residual = "" if reading.residual_sigmas is None else f", residual {reading.residual_sigmas:+.1f} sigma"
            yield f"  {_format_reading(reading)}: {reading.status}{residual}"
    if provenance.silent_sensor_ids:
        yield f"Without a recent reading: {', '.join(provenance.silent_sensor_ids)}"


def register(app: typer.Typer) -> None:
    group = typer.Typer(no_args_is_help=True, help="Query past states, revisions, breaker events and readings.")
    group.command("state")(write_past_state)
    group.command("version")(show_version)
    group.command("changes")(show_changes)
    group.command("series")(show_series)
    group.command("events")(show_events)
    group.command("provenance")(show_provenance)
    group.command("readings")(show_readings)
    app.add_typer(group, name="history")
