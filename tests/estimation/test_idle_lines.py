"""A load step leaves a short line without active power, and no angle can show that it is still closed."""

from gridtwin.model.state import Label, ValueFlag
from tests.estimation.test_small_ended_flows import END_BUS_IDS
from tests.estimation.timeline import GENERATORS, Timeline, import_tables


def create_timeline(is_metered=True, load_mvar=10):
    """Return a triangle after 2 s, in which branch 3 carries 1.5 MW from bus 3 to bus 2."""
    rows = [f"v{bus},g{bus},voltage_pu,{bus},,0.002,periodic,," for bus in (1, 2, 3)]
    for part, unit in (("p", "mw"), ("q", "mvar")):
        rows += [f"{part}{bus},g{bus},{part}_injection_{unit},{bus},,0.02,periodic,," for bus in (2, 3)]
    for branch, buses in enumerate(END_BUS_IDS, 1):
        for bus, side in zip(buses, ("from", "to"), strict=True):
            rows.append(f"cb{branch}{side},g{bus},breaker,{branch},{side},,on_change,,")
            if is_metered or branch < 3:
                rows.append(f"p{branch}{side},g{bus},p_flow_mw,{branch},{side},0.02,periodic,,")
                rows.append(f"q{branch}{side},g{bus},q_flow_mvar,{branch},{side},0.02,periodic,,")
    lines = [(*buses, 0, reactance, 0, 0) for buses, reactance in zip(END_BUS_IDS, (0.1, 0.1, 0.0005), strict=True)]
    timeline = Timeline(import_tables({1: (0, 0), 2: (43, load_mvar), 3: (40, 10)}, GENERATORS[:1], lines, rows, 1))
    timeline.advance(2)
    return timeline


def has_conflict(state):
    return (state.breakers["flags"] & ValueFlag.CONFLICT.value).any()


def test_a_load_step_that_leaves_a_line_idle_raises_no_conflict():
    timeline = create_timeline()
    timeline.change_load(2, -3)
    timeline.advance(8)
    assert not any(has_conflict(sample.state) for sample in timeline.samples)


def test_an_unmetered_line_that_keeps_its_reactive_flow_stays_closed():
    timeline = create_timeline(is_metered=False, load_mvar=20)
    timeline.change_load(2, -3)
    timeline.advance(3)
    assert all((sample.state.breakers["label"] == Label.OBSERVED).all() for sample in timeline.samples)


def test_stuck_statuses_of_that_line_are_conflicts_after_its_trip():
    timeline = create_timeline()
    timeline.freeze_sensors("cb3from", "cb3to")
    timeline.switch_branch(3, False)
    assert has_conflict(timeline.advance(3))
