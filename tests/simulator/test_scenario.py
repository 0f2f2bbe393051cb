from pathlib import Path

import pytest

from gridtwin.errors import InvalidInputError
from gridtwin.simulator import cache
from gridtwin.simulator.scenario import find_model_path, load_scenario
from gridtwin.simulator.simulation import load_scenario_system
from tests.simulator.builders import create_scenario

SCENARIO_PATHS = sorted((Path(__file__).parents[2] / "scenarios").glob("*.toml"))
HEADER = "format_version = 1\nduration_s = 5\n"
GRID = "[grid]\nsensor_count = 10\ngateway_count = 1\narea_count = 1\n"


@pytest.mark.parametrize("path", SCENARIO_PATHS, ids=lambda path: path.stem)
def test_shipped_scenario_is_valid(path):
    scenario = load_scenario(path)
    assert scenario.description
    assert all(fault.start_s + fault.duration_s <= scenario.duration_s for fault in scenario.node_faults)


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        (HEADER + GRID, "exactly one of grid.bus_count and grid.model"),
        (HEADER + GRID + "bus_count = 0\n", "grid.bus_count"),
        (HEADER + GRID + "bus_count = 9\n[traffic]\nrate = 1\n", "unknown field `rate`"),
        (HEADER + GRID + "bus_count = 9\n[impairments]\nfraction = nan\n", "impairments.fraction"),
        (HEADER.replace("= 1", "= 2") + GRID + "bus_count = 9\n", "format_version=2"),
        ("duration_s = [", "scenario"),
        ("#" * (2 << 20), "larger than"),
    ],
    ids=["no_grid", "no_buses", "unknown_field", "nan", "version", "syntax", "size"],
)
def test_invalid_scenario_names_the_cause(tmp_path, text, expected):
    (tmp_path / "scenario.toml").write_text(text)
    with pytest.raises(InvalidInputError, match=expected):
        load_scenario(tmp_path / "scenario.toml")


def test_model_path_is_relative_to_the_scenario(tmp_path):
    (tmp_path / "scenario.toml").write_text(HEADER + GRID + 'model = "case.m"\n')
    model = load_scenario(tmp_path / "scenario.toml").grid.model
    assert model == str((tmp_path / "case.m").resolve())
    with pytest.raises(InvalidInputError, match="is not a file"):
        find_model_path(model)


def test_negative_seed_is_refused():
    with pytest.raises(InvalidInputError, match="seed=-1"):
        load_scenario_system(create_scenario(), -1)


def test_failed_build_leaves_no_cache_entry():
    def fail(directory):
        (directory / "part").write_text("incomplete")
        raise OSError("disk full")

    with pytest.raises(OSError, match="disk full"):
        cache.get_or_build_entry("failing", fail)
    entry = cache.get_or_build_entry("failing", lambda directory: (directory / "whole").write_text("complete"))
    assert [path.name for path in entry.iterdir()] == ["whole"]
    assert cache.get_or_build_entry("failing", fail) == entry


def test_cache_evicts_entries_above_its_limit(tmp_path, monkeypatch):
    monkeypatch.setenv("GRIDTWIN_CACHE", str(tmp_path))
    monkeypatch.setattr(cache, "MAX_CACHE_BYTES", 10)
    for index in range(8):
        cache.get_or_build_entry(f"entry-{index}", lambda directory: (directory / "data").write_bytes(bytes(100)))
    assert len(list(cache.get_cache_directory().glob("*.entry"))) == cache.RETAINED_ENTRY_COUNT
