"""Switching in node-breaker substations on a running cluster, as gateways and an operator see it."""

import asyncio
from collections import Counter
from dataclasses import replace

import numpy as np
import pytest
from prometheus_client.parser import text_string_to_metric_families

from gridtwin.client.operator import OperatorClient
from gridtwin.cluster.initialization import get_profile_path, initialize_cluster
from gridtwin.cluster.layout import Layout
from gridtwin.cluster.supervisor import Supervisor
from gridtwin.model.importers import read_model
from gridtwin.model.power_flow import solve_power_flow
from gridtwin.model.sensors import Position, SensorKind
from gridtwin.model.state import Label, Reason, concatenate_states
from gridtwin.model.times import get_system_time_us
from gridtwin.protocol.what_if import Action
from gridtwin.runtime.config import EstimationConfig
from gridtwin.runtime.config_file import load_config
from gridtwin.runtime.profile import load_profile
from gridtwin.simulator.substations import BayFinder
from gridtwin.verification.model_edits import EditedModel
from tests.cluster.test_commands import fetch_url
from tests.polling import TIMEOUT_S
from tests.rollout.support import SteadyField, run_command, save_model, wait_until
from tests.topology.support import (
    assert_no_false_value,
    create_substations,
    create_switched_case,
    find_loaded_coupler,
    get_position,
    remove_statuses,
    set_report,
)


class SwitchingField(SteadyField):
    def operate_switches(self, system, operated, reports=()):
        """From now on, report the case in which `operated` are not in their normal positions."""
        self.case, sensors = create_switched_case(system, operated), system.sensors
        for switch, position in dict(reports).items():
            set_report(self.case, switch, position)
        for row, value in enumerate(self.case.value.tolist()):
            values = self.values[sensors.gateway_id[sensors.gateway_index[row]].decode()]
            values[sensors.id[row].decode()] = (
                Position(int(value)) if sensors.kind[row] == SensorKind.BREAKER else value
            )
            if sensors.is_manual[row]:
                del values[sensors.id[row].decode()]
        return self.case


def get_state(update):
    return concatenate_states([update.get_state(area) for area in update.areas])


def read_worker_metrics(config_path):
    """Return the sum of each `gridtwin_estimate_` gauge, by the rest of its name and its labels."""
    sums, credential = Counter(), load_profile(get_profile_path(config_path, "viewer")).credential
    for node in load_config(config_path).get_nodes("worker"):
        text = fetch_url(f"http://{node.monitoring_address.host}:{node.monitoring_address.port}/metrics", credential)[1]
        for family in text_string_to_metric_families(text):
            for sample in family.samples if family.name.startswith("gridtwin_estimate_") else ():
                sums[family.name.removeprefix("gridtwin_estimate_"), *sample.labels.values()] += sample.value
    return sums


def is_complete(state):
    return (state.buses["label"][:, 0] != Label.UNKNOWN).all()


async def test_transfer_split_stuck_status_and_hand_operated_coupler(tmp_path):
    system = create_substations("double_busbar", "case30")
    system = remove_statuses(system, [find_loaded_coupler(system)], area_count=2)
    manual = int(system.sensors.element_index[system.sensors.is_manual][0])
    manual_id, flow_mw = (
        system.sensors.id[system.sensors.is_manual][0].decode(),
        create_switched_case(system).branch_truth[:, 0],
    )
    finder, substation = BayFinder(system.grid), system.grid.buses.substation_index[system.grid.branches.from_bus_index]
    coupler = max(
        set(finder.list_bus_couplers()) - {manual}, key=lambda row: abs(flow_mw[row]) * (abs(flow_mw[row]) < 30)
    )
    pairs = [pair for pair in finder.list_transfers() if substation[pair[0]] not in substation[[manual, coupler]]]
    pair = max(pairs, key=lambda item: abs(flow_mw[item[1]]))
    layout = Layout(shard_count=1, worker_count=2, sequencer_count=1, api_count=1, history_count=1, whatif_count=1)
    estimation = EstimationConfig(version_interval_ms=200.0)
    config_path = initialize_cluster(tmp_path / "cluster", system, layout, estimation=estimation)
    with Supervisor(config_path) as supervisor:
        supervisor.wait_until_ready()
        field = SwitchingField(system, config_path, tmp_path / "spools")
        case = field.operate_switches(system, [])
        async with (
            OperatorClient(get_profile_path(config_path, "operator"), timeout_s=TIMEOUT_S) as client,
            field.run(),
        ):

            async def wait_for_state(is_expected):
                """Return a version at least 2 s after this call that `is_expected`, and check it against the truth."""
                start_us = get_system_time_us() + 2_000_000

                async def get_update():
                    update = await client.get_update()
                    return update.as_of_us > start_us and is_expected(get_state(update)) and update

                update = await wait_until(get_update)
                assert_no_false_value(field.case, get_state(update))
                return update

            async def wait_for_steady_state(is_expected):
                """A past state is tested against the versions up to 3.6 s before and after it."""
                return [await wait_for_state(is_expected) for _ in range(5)][2]

            def has_position(switch, position):
                return lambda state: is_complete(state) and get_position(case, state, switch)["position"] == position

            first = await wait_for_steady_state(is_complete)
            assert get_position(case, get_state(first), manual)["label"] != Label.OBSERVED
            field.operate_switches(system, pair[:1])
            await wait_for_state(has_position(pair[0], Position.CLOSED))
            field.operate_switches(system, pair, {pair[0]: Position.OPEN})
            await wait_for_state(lambda state: get_position(case, state, pair[0])["position"] != Position.OPEN)
            split_case = field.operate_switches(system, [*pair, coupler])
            split = await wait_for_steady_state(
                lambda state: (
                    has_position(coupler, Position.OPEN)(state) and has_position(pair[0], Position.CLOSED)(state)
                )
            )

            # A what-if that closes the coupler again restores its flow.
            coupler_id = system.sensors.id[case.find_sensors(SensorKind.BREAKER, coupler)[0]].decode()
            job = await client.run_what_if([Action("close_breaker", coupler_id)], version=split.version)
            assert (job.result.cannot_answer, job.result.lost_mw) == (None, 0)

            field.operate_switches(system, [*pair, manual])
            report = await client.report_breaker(manual_id, "open", reason="opened by hand", duration_s=None)
            await wait_for_state(has_position(manual, Position.OPEN))
            assert report.is_until_withdrawn
            assert await client.list_overrides() == [report]

            (path := tmp_path / "split_study.m").write_bytes(await client.export_state("study", version=split.version))
            flow = solve_power_flow(read_model(path).grid)
            assert np.abs(flow.voltage_pu).min() == pytest.approx(split_case.bus_truth[:, 0].min(), abs=0.002)
            metrics = await asyncio.to_thread(read_worker_metrics, config_path)
            voltages = {key[1]: count for key, count in metrics.items() if key[0] == "values" and key[2] == "voltage"}
            assert (sum(voltages.values()), voltages["unknown"]) == (len(system.grid.buses), 0)
            assert (metrics["areas",], metrics["unconverged_areas",]) == (2, 0)

            sensors = replace(system.sensors, sigma=1.1 * system.sensors.sigma)
            path = save_model(EditedModel(system.grid, sensors), tmp_path / "next")
            status, output = await run_command("model", "apply", config_path, "--model", path)
            assert status == 0, output
            changed = await wait_for_state(has_position(manual, Position.OPEN))
            assert changed.model_hash != first.model_hash
            assert get_position(case, get_state(changed), manual)["reason"] == Reason.OVERRIDE

            for update, past_case in ((first, case), (split, split_case)):
                past = get_state(await client.get_past_update(update.as_of_us + 1000))
                assert_no_false_value(past_case, past)
                np.testing.assert_array_equal(past.breakers["position"], get_state(update).breakers["position"])
                assert is_complete(past)
