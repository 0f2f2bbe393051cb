"""Open faults of the topology processor."""

import asyncio
from pathlib import Path

import pytest

from benchmarks.replay.scenario import Replay, parse_options
from gridtwin.model.state import Label
from tests.topology.support import create_substations, find_loaded_line, list_line_breakers
from tests.topology.test_ambiguities import fix_expansion
from tests.topology.test_live import start_workers


@pytest.mark.xfail(strict=True, reason="T1: a checkpoint keeps the ended flow, but not the other gateways' steps")
def test_expansion_of_a_group_with_an_open_bay_withholds_nothing_else():
    workers = start_workers(system := create_substations("ring"))
    breakers = list_line_breakers(system, line := find_loaded_line(system))
    before = workers.run(8, breakers)[-1][1].buses["label"][:, 0]
    for item in workers.estimators:
        item._suspect_since_us[item._groups.bus_group[system.grid.branches.to_bus_index[line]]] = 1
    after = workers.run(8, breakers)[-1][1].buses["label"][:, 0]
    assert len(workers.estimators[0].expanded_groups) == 1
    assert not ((after == Label.UNKNOWN) & (before != Label.UNKNOWN)).any()


@pytest.mark.xfail(strict=True, reason="T1: a checkpoint keeps the ended flow, but not the other gateways' steps")
def test_failover_after_a_trip_in_an_expanded_group_withholds_nothing_else(monkeypatch):
    system = create_substations("ring")
    breakers = list_line_breakers(system, line := find_loaded_line(system))
    fix_expansion(monkeypatch, system.grid.branches.to_bus_index[[line]])
    workers = start_workers(system)
    workers.run(4)
    before = workers.run(8, breakers)[-1][1].buses["label"][:, 0]
    workers.replace_worker(0)
    workers.replace_worker(1)
    after = workers.run(4, breakers)[-1][1].buses["label"][:, 0]
    assert not ((after == Label.UNKNOWN) & (before != Label.UNKNOWN)).any()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="T3: a wrong status that no meter contradicts")
def test_field_conditions_in_substations_give_no_false_value(tmp_path):
    text = (Path(__file__).parents[2] / "scenarios" / "field_small.toml").read_text()
    (path := tmp_path / "field.toml").write_text(text.replace("[grid]\n", '[grid]\nsubstations = "mixed"\n'))
    replay = Replay(parse_options([str(path), "--seed=3", "--interval-ms=200", "--start-s=11", "--end-s=16"]))
    asyncio.run(replay.run())
    assert replay.findings.violation_counts["P5"] == 0
