"""Commands of several operators, between changes of the grid, the model and the cluster, in a seeded order.

MIXED_OPERATIONS_SEEDS selects other seeds, as a comma-separated list.
"""

import asyncio
import os
import random
from functools import partial

import pytest

from gridtwin.client.operator import OperatorClient
from gridtwin.cluster.initialization import get_profile_path
from gridtwin.model.times import format_time, get_system_time_us
from tests.console.cluster import run_cluster
from tests.console.field import Field, create_system
from tests.operations.oracle import RADIAL_BREAKER_ID, REMOVABLE_BREAKER_ID, TRIGGER_BREAKER_ID
from tests.operations.workload import Workload
from tests.polling import TIMEOUT_S

SEEDS = [int(seed) for seed in os.environ.get("MIXED_OPERATIONS_SEEDS", "1").split(",")]


def create_steps(workload, generator):
    """Return the events in a random order, each followed by every kind of command from random operators.

    An event is a list of steps. It starts with a report on the breaker that it affects, so that every seed has one.
    """
    outage = [partial(workload.ensure_contrary_report, RADIAL_BREAKER_ID), partial(workload.toggle_outage)]
    events = 2 * [
        outage,
        [partial(workload.toggle_pause)],
        [partial(workload.toggle_credential, workload.operators[2])],
    ]
    for breaker_id in (TRIGGER_BREAKER_ID, RADIAL_BREAKER_ID):
        events += 3 * [[partial(workload.ensure_report, breaker_id), partial(workload.toggle_breaker, breaker_id)]]
    for edit, breaker_id in (("remove_sensor", REMOVABLE_BREAKER_ID), ("reduce_rating", RADIAL_BREAKER_ID)):
        events += 2 * [[partial(workload.ensure_report, breaker_id), partial(workload.toggle_model_edit, edit)]]
    commands = [workload.enter_report, workload.withdraw_report]
    commands += [partial(workload.send_alarm_command, verb) for verb in ("acknowledge", "shelve", "unshelve")]
    steps = [partial(workload.refresh_lists, operator) for operator in workload.operators]
    for event in generator.sample(events, len(events)):
        steps += event
        for command in generator.sample(commands, len(commands)):
            operator = generator.choice(workload.operators)
            if generator.random() < 0.5:
                steps.append(partial(workload.refresh_lists, operator))
            steps.append(partial(command, operator))
    return steps


@pytest.mark.parametrize("seed", SEEDS)
async def test_mixed_operations_agree_with_the_reference_model(seed, tmp_path):
    system, generator = create_system(), random.Random(seed)
    with run_cluster(tmp_path / "cluster", system) as supervisor, Field(system, supervisor.config_path) as field:
        create_viewer = partial(OperatorClient, get_profile_path(supervisor.config_path, "viewer"), timeout_s=TIMEOUT_S)
        async with create_viewer(first_node_index=0) as first, create_viewer(first_node_index=1) as second:
            workload = Workload(supervisor, field, [first, second], generator, tmp_path)
            await asyncio.gather(*map(workload.toggle_credential, workload.operators))
            await workload.wait_for_agreement()
            for step in create_steps(workload, generator):
                print(format_time(get_system_time_us()), step.func.__name__, *step.args)
                await step()
                if step.func not in (workload.refresh_lists, workload.send_alarm_command):
                    await workload.wait_for_agreement()
            await workload.oracle.check_alarm_history(first)
