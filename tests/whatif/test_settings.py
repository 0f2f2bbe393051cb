"""What-ifs on versions whose generators, taps or shunts differ from the model."""

from dataclasses import replace

import pytest

from gridtwin.model.settings import apply_settings
from gridtwin.model.state import SettingKind
from tests.model.support import create_settings, load_text
from tests.whatif.cases import create_exact_state, create_system, run_actions

RESERVE_CASE = """function mpc = reserve
mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 110 1 1.1 0.9; 2 1 150 0 0 0 1 1 0 110 1 1.1 0.9
           3 2 0 0 0 0 1 1 0 110 1 1.1 0.9; 4 2 {load_mw} 0 0 0 1 1 0 110 1 1.1 0.9];
mpc.gen = [1 50 0 900 -900 1 100 1 110 0; 3 60 0 900 -900 1 100 1 100 0; 4 40 0 900 -900 1 100 1 100 0];
mpc.branch = [1 2 0 0.01 0 0 0 0 0 0 1; 3 2 0 0.01 0 0 0 0 0 0 1; 4 2 0 0.01 0 0 0 0 0 0 1];
"""


@pytest.mark.parametrize("has_status", [False, True])
@pytest.mark.parametrize("load_mw", [0, 10])
def test_an_offline_generator_is_no_reserve(tmp_path, has_status, load_mw):
    system = create_system(load_text(tmp_path, RESERVE_CASE.format(load_mw=load_mw)))
    settings = create_settings((SettingKind.GENERATOR_STATUS, 2, 0))
    state = create_exact_state(replace(system, grid=apply_settings(system.grid, settings)))
    result = run_actions(system, replace(state, settings=settings[: int(has_status)]), [("lose_generator", 2)])
    assert result.lost_mw == pytest.approx(150 + load_mw - 110, abs=0.5)
    assumed = [(item.element_id, item.value, item.source) for item in result.assumed_settings]
    assert assumed == ([] if has_status else [(3, 0, "no_output")])


def test_a_generator_that_reports_online_without_output_is_reserve(tmp_path):
    system = create_system(load_text(tmp_path, RESERVE_CASE.format(load_mw=0)))
    offline = apply_settings(system.grid, create_settings((SettingKind.GENERATOR_STATUS, 2, 0)))
    state = create_exact_state(replace(system, grid=offline))
    state = replace(state, settings=create_settings((SettingKind.GENERATOR_STATUS, 2, 1)))
    assert run_actions(system, state, [("lose_generator", 2)]).lost_mw == 0
