"""A switch keeps its key when a change to its neighbours gives one of its nodes another ID."""

import pandas as pd
import pytest

from gridtwin.model.assembly import build_system
from gridtwin.model.catalog import PointCatalog, get_keys
from gridtwin.model.importers.system import read_cluster_model
from gridtwin.model.storage import load_system, save_system
from gridtwin.protocol.sensor_table import Definitions
from gridtwin.rollout.successor import build_successor
from tests.model.test_powsybl import create_double_busbar_ring, save_network
from tests.model.test_raw import SENSOR_HEADER, format_case

BAY_SWITCH_IDS = ["V0-Q1", "V0-Q2", "V0-Q3"]
"""Two disconnectors and a breaker, which meet at node 2."""


@pytest.fixture
def import_ring(tmp_path):
    def import_model(added=None, removed=()):
        """`added` maps a switch ID to its two nodes."""
        network = create_double_busbar_ring(3)
        if removed:
            network.remove_elements(list(removed))
        for name, (first, second) in (added or {}).items():
            columns = {"voltage_level_id": "V0", "kind": "DISCONNECTOR", "node1": first, "node2": second, "open": True}
            network.create_switches(pd.DataFrame(columns, [name]))
        rows = [f"{name},gw,breaker,{name},from,\n" for name in BAY_SWITCH_IDS if name not in removed]
        (tmp_path / "sensors.csv").write_text("sensor_id,gateway_id,kind,element_id,side,sigma\n" + "".join(rows))
        return read_cluster_model(save_network(network, tmp_path, ".xiidm"), tmp_path / "sensors.csv", None, [])

    return import_model


def get_branch_keys(system):
    return dict(zip(system.grid.branches.source_id.astype(str), get_keys(system).branch_key.tolist(), strict=True))


def list_definitions(system):
    return Definitions(PointCatalog(system)).list_definitions(0)


def test_adding_and_removing_switches_keeps_the_keys_and_sensors_of_the_others(import_ring, tmp_path):
    system = first = build_system(*import_ring(), 1)
    bypass = {"V0-A": (2, 3)}
    for edits in (
        {"added": bypass},
        {"added": bypass, "removed": ["V0-Q2"]},
        {"added": bypass},
        {"removed": ["V0-Q3"]},
    ):
        save_system(build_successor(system, *import_ring(**edits)), tmp_path / "next")
        system = load_system(tmp_path / "next")
        assert set(system.grid.buses.id) != set(first.grid.buses.id)
        keys = get_branch_keys(system)
        keys.pop("V0-A", None)
        assert keys.items() <= get_branch_keys(first).items()
        assert list_definitions(system)[:-1] == list_definitions(first)  # The last is for crew reports on V0-A.


def test_a_switch_that_is_connected_to_another_node_is_another_switch(import_ring):
    first = build_system(*import_ring(), 1)
    system = build_successor(first, *import_ring(added={"V0-Q2": (5, 2)}, removed=["V0-Q2"]))
    assert get_branch_keys(system)["V0-Q2"] == len(first.grid.branches)


def test_a_shunt_with_a_source_id_may_get_the_former_steps_of_another_at_its_bus(tmp_path):
    def import_shunts(*sizes_mvar):
        records = [f"2,'{index}',1,0,1,1,1,0,0,100,'',0,1,2,{size}" for index, size in enumerate(sizes_mvar, 1)]
        (tmp_path / "grid.raw").write_text(format_case(35, swshunt=records))
        rows = "first,gw,shunt_step,B2-SwSH1,,\nsecond,gw,shunt_step,B2-SwSH2,,\n"
        (tmp_path / "sensors.csv").write_text(SENSOR_HEADER + rows)
        return read_cluster_model(tmp_path / "grid.raw", tmp_path / "sensors.csv", None, [])

    assert not len(build_successor(build_system(*import_shunts(10, 20), 1), *import_shunts(20, 30)).keys.retired)
