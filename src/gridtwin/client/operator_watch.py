"""The terminal display of `gridtwin watch`. It refreshes on its own timer, so that a silent server shows as stale."""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec
import numpy as np
from rich.console import Console, Group
from rich.live import Live
from rich.table import Table
from rich.text import Text

from gridtwin.arrays import RecordArray
from gridtwin.client.operator import OperatorClient
from gridtwin.client.operator_update import Update
from gridtwin.model.sensors import Position
from gridtwin.model.state import BRANCH_COLUMNS, BUS_COLUMNS, Label, Reason, concatenate_states
from gridtwin.model.system import list_area_rows
from gridtwin.model.times import format_time
from gridtwin.protocol.operator import GridModel, PairStatus
from gridtwin.protocol.subscription import STALE_AFTER_S

EXTREME_COUNT = 5
MAX_LISTED_AREAS = 20


class Extreme(msgspec.Struct):
    id: int
    name: str
    value: float
    sigma: float
    label: str


class Summary(msgspec.Struct):
    version: int
    as_of: str
    age_s: float
    stale: bool
    stale_areas: list[int]
    telemetry_lost: bool
    silent_areas: list[int]
    silent_gateway_count: int
    labels: dict[str, dict[str, int]]
    open_breaker_count: int
    de_energized_bus_count: int
    reported_dead_bus_count: int
    rejected_sensor_count: int
    highest_loading_percent: list[Extreme]
    lowest_voltage_pu: list[Extreme]
    pair: PairStatus | msgspec.UnsetType = msgspec.UNSET


def _count_labels(table: RecordArray) -> dict[str, int]:
    counts = np.bincount(table["label"].ravel(), minlength=len(Label))
    return {label.name.lower(): int(counts[label]) for label in (Label.OBSERVED, Label.INFERRED, Label.UNKNOWN)}


def _find_extremes(
    values: RecordArray, sort_key: RecordArray, rows: RecordArray, ids: list[int], names: list[str]
) -> list[Extreme]:
    """Return the items with the lowest `sort_key`, where NaN excludes an item."""
    return [
        Extreme(
            ids[rows[index]],
            names[rows[index]],
            float(values["value"][index]),
            float(f"{values['sigma'][index]:.2g}"),
            Label(values["label"][index]).name.lower(),
        )
        for index in np.argsort(sort_key)[:EXTREME_COUNT]
        if not np.isnan(sort_key[index])
    ]


def summarize_update(update: Update, model: GridModel) -> Summary:
    state = concatenate_states([update.get_state(area) for area in update.areas])
    breakers = np.concatenate([update.get_current_breakers(area) for area in update.areas])
    bus_rows = list_area_rows(model.areas.bus_start, update.areas)
    branch_rows = list_area_rows(model.areas.branch_start, update.areas)
    is_dead = (state.energized["value"] == 0) & (state.energized["label"] != Label.UNKNOWN)
    voltages = state.buses[:, BUS_COLUMNS.index("voltage_pu")]
    loadings = state.branches[:, BRANCH_COLUMNS.index("loading_percent")]
    return Summary(
        update.version,
        format_time(update.as_of_us),
        round(update.get_age_s(), 3),
        update.is_stale(),
        sorted(update.get_stale_areas()),
        update.is_telemetry_lost(),
        sorted(update.claim.silent_areas),
        update.claim.silent_gateway_count,
        {
            "voltages": _count_labels(voltages),
            "flows": _count_labels(state.branches[:, BRANCH_COLUMNS.index("p_from_mw")]),
            "breakers": _count_labels(breakers),
        },
        int((breakers["position"] == Position.OPEN).sum()),
        int(is_dead.sum()),
        int((state.energized["reason"] == Reason.REPORTED_DEAD).sum()),
        len(state.rejections),
        _find_extremes(loadings, -loadings["value"], branch_rows, model.branches.id, model.branches.name),
        _find_extremes(
            voltages, np.where(is_dead, np.nan, voltages["value"]), bus_rows, model.buses.id, model.buses.name
        ),
        update.claim.pair or msgspec.UNSET,
    )


def _format_headline(summary: Summary | None) -> Text:
    if summary is None:
        return Text("STALE  no version has been received yet", style="bold white on red")
    details = f"  version {summary.version}  as of {summary.as_of}  age {summary.age_s:.1f} s"
    if pair := summary.pair:
        details = f"  centre {pair.centre}{details}"
    if summary.stale:
        return Text("STALE" + details, style="bold white on red")
    if summary.telemetry_lost:
        headline = Text("NO TELEMETRY" + details, style="bold white on red")
    else:
        headline = Text("CURRENT" + details, style="bold")
    for title, areas in (("STALE", summary.stale_areas), ("SILENT", summary.silent_areas)):
        if areas:
            listed_areas = ",".join(map(str, areas[:MAX_LISTED_AREAS])) + ",..." * (len(areas) > MAX_LISTED_AREAS)
            headline.append(f"  {title} AREAS {listed_areas}", style="bold white on red")
    if pair and pair.overrides_may_be_outdated:
        headline.append("  CREW REPORTS MAY BE OUTDATED", style="bold white on red")
    if pair and pair.is_model_outdated:
        headline.append("  MODEL OUTDATED", style="bold white on red")
    if summary.silent_gateway_count:
        headline.append(f"  silent gateways: {summary.silent_gateway_count}", style="bold red")
    return headline


def _format_line(summary: Summary | None) -> str:
    line = _format_headline(summary).plain
    for table, counts in summary.labels.items() if summary else ():
        line += f"  {table}: " + ", ".join(f"{count} {label}" for label, count in counts.items())
    return line


def _format_screen(summary: Summary | None) -> Group:
    if summary is None:
        return Group(_format_headline(summary))
    labels = Table("", "observed", "inferred", "unknown", box=None)
    for name, counts in summary.labels.items():
        labels.add_row(name, *map(str, counts.values()))
    totals = (
        f"{summary.open_breaker_count} breakers open, {summary.de_energized_bus_count} buses de-energized, "
        f"{summary.reported_dead_bus_count} reported dead, {summary.rejected_sensor_count} sensors rejected"
    )
    parts: list[Text | Table] = [_format_headline(summary), Text(), labels, Text(), Text(totals)]
    for title, extremes in (
        ("Highest loading (%)", summary.highest_loading_percent),
        ("Lowest voltage (pu)", summary.lowest_voltage_pu),
    ):
        table = Table(title, "id", "value", "sigma", "label", box=None)
        for item in extremes:
            # A name is the model author's text: neither Rich markup nor terminal escapes in it may take effect.
            name = "".join(character if character.isprintable() else "?" for character in item.name)
            table.add_row(Text(name), str(item.id), f"{item.value:.4g}", f"{item.sigma:g}", item.label)
        parts += [Text(), table]
    return Group(*parts)


@contextlib.contextmanager
def _open_display(as_json: bool) -> Iterator[Callable[[Summary | None], None]]:
    console = Console()
    if as_json:
        yield lambda summary: print(
            msgspec.json.encode(summary or {"version": None, "stale": True}).decode(), flush=True
        )
    elif not console.is_terminal:
        yield lambda summary: print(_format_line(summary), flush=True)
    else:
        with Live(console=console, auto_refresh=False) as live:
            yield lambda summary: live.update(_format_screen(summary), refresh=True)


async def watch_grid(
    profile: Path,
    areas: list[int] | None,
    as_json: bool,
    interval_s: float,
    duration_s: float | None,
    centre: str | None = None,
) -> None:
    async with OperatorClient(profile) as router:
        client = router.get_centre_client(centre) if centre else router
        model = await client.get_model()
        async with client.subscribe(areas) as subscription:
            end_time_s = time.monotonic() + (math.inf if duration_s is None else duration_s)
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(anext(subscription), STALE_AFTER_S)
            with _open_display(as_json) as show_summary:
                while True:
                    subscription.raise_if_failed()
                    update = subscription.latest
                    if update is not None and update.model_hash != model.model_hash:
                        show_summary(None)  # The last screen must not stay while the request is pending.
                        model = await client.get_model(update.model_hash)
                    show_summary(summarize_update(update, model) if update else None)
                    if time.monotonic() >= end_time_s:
                        return
                    await asyncio.sleep(interval_s)
