"""The check of P13 accepts status 410 only for what `retention_s` lets expire."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest

from gridtwin.errors import DataDeletedError, NotFoundError
from gridtwin.model.times import format_time
from gridtwin.verification import model_changes
from gridtwin.verification.model_changes import ModelChanger

NOW_US = 10**15
DELETED = DataDeletedError("deleted")


@pytest.fixture(autouse=True)
def freeze_time(monkeypatch):
    monkeypatch.setattr(model_changes, "get_system_time_us", lambda: NOW_US)


def create_changer(retention_s):
    scenario = SimpleNamespace(cluster=SimpleNamespace(retention_s=retention_s))
    changer = ModelChanger(SimpleNamespace(scenario=scenario), None, [])
    changer._findings = Mock()
    return changer


@pytest.mark.parametrize(
    ("retention_s", "age_s", "response", "violation_count"),
    [
        (600, 601, DELETED, 0),
        (600, 599, DELETED, 1),
        (None, 700, DELETED, 1),
        (600, 700, NotFoundError("absent"), 1),
        (600, 700, b"changed", 1),
    ],
)
async def test_only_an_expired_answer_may_be_deleted(retention_s, age_s, response, violation_count):
    changer = create_changer(retention_s)
    changer._answers.append(("the export", NOW_US - age_s * 10**6, AsyncMock(side_effect=[response]), b"answer"))
    await changer._check_answers()
    assert changer._findings.add_violation.call_count == violation_count


@pytest.mark.parametrize(("stored_value", "violation_count"), [(1.0, 0), (2.0, 1)])
async def test_the_retained_readings_of_the_probe_are_compared(stored_value, violation_count):
    changer = create_changer(600)
    stored = np.array([(NOW_US, stored_value)], [("event_time_us", "i8"), ("value", "f8")])
    probe = SimpleNamespace(client=Mock(drain=AsyncMock()), sent={"v": [(NOW_US - 700 * 10**6, 1.0), (NOW_US, 1.0)]})
    await changer._check_probe(Mock(read_readings=AsyncMock(side_effect=[DELETED, stored])), probe)
    assert changer._findings.add_violation.call_count == violation_count


async def test_each_answer_is_recorded_with_the_oldest_time_that_it_needs(small_system):
    changer, client = create_changer(600), AsyncMock()
    changer._simulation.system, changer._simulation.start_time_us = small_system, NOW_US - 500 * 10**6
    changer._version_times_us = {6000 - offset: NOW_US - offset * 100_000 for offset in range(6000)}
    client.get_status.return_value = SimpleNamespace(version=6000, as_of=format_time(NOW_US))
    await changer._record_answers(client)
    assert sorted((NOW_US - answer[1]) / 1e6 for answer in changer._answers) == [6.4, 6.4, 60, 60, 306.4, 506.4]
