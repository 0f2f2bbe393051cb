import numpy as np
import pytest

from gridtwin.errors import InvalidInputError
from gridtwin.model.grid import BranchKind
from gridtwin.model.importers import load_model
from gridtwin.model.power_flow import solve_power_flow
from gridtwin.model.settings import apply_settings
from gridtwin.model.state import SettingKind
from tests.model.support import THREE_BUS_CASE, create_settings, get_case_path, load_text


def test_ids_statuses_and_kinds(tmp_path):
    grid = load_text(tmp_path, THREE_BUS_CASE + "mpc.bus_name = {'50% }'; 'O''Neil'; 'Zürich'};")
    assert grid.buses.id.tolist() == [10, 20, 35]
    assert [name.decode() for name in grid.buses.name] == ["50% }", "O'Neil", "Zürich"]
    assert grid.buses.substation_index.tolist() == [0, 1, 1]
    assert grid.branches.id.tolist() == [1, 2, 3]
    assert grid.branches.is_to_closed.tolist() == [True, False, True]
    assert grid.branches.kind.tolist() == [BranchKind.LINE, BranchKind.LINE, BranchKind.TRANSFORMER]
    np.testing.assert_array_equal(grid.branches.rating_mva, [80, 80, np.nan])


@pytest.mark.parametrize(
    ("old", "new"),
    [
        ("\n", "\r\n"),
        (" 0 0 1 1.02", ", 0, ... a comment\n 0,1,1.02"),
        ("0.9;", "0.9 % it's ]"),
        ("mpc.gen = [", "%{\nmpc.baseMVA = 1;\n%}\nmpc.gen = ["),
        ("0.98", "49/50"),
        ("function", "\ufefffunction"),
    ],
)
def test_matlab_spellings_give_the_same_model(tmp_path, old, new):
    expected = solve_power_flow(load_text(tmp_path, THREE_BUS_CASE)).voltage_pu
    actual = solve_power_flow(load_text(tmp_path, THREE_BUS_CASE.replace(old, new))).voltage_pu
    np.testing.assert_allclose(actual, expected, atol=1e-12)


def test_the_mva_base_does_not_change_the_model(tmp_path):
    conversion = """mpc.baseMVA = 1e4;
        mpc.branch(:, [BR_R BR_X]) = mpc.branch(:, [BR_R, BR_X]) * mpc.baseMVA / 10^2;
        mpc.branch(:, BR_B) = mpc.branch(:, 5) ./ 100;"""
    expected, actual = load_text(tmp_path, THREE_BUS_CASE), load_text(tmp_path, THREE_BUS_CASE + conversion)
    assert actual.base_mva == 100
    np.testing.assert_allclose(solve_power_flow(actual).to_power_mva, solve_power_flow(expected).to_power_mva)


@pytest.mark.parametrize(("name", "loss_mw"), [("case33bw", 0.2027), ("case14", 13.393), ("case118", 132.863)])
def test_public_cases_have_their_published_losses(name, loss_mw):
    flow = solve_power_flow(load_model(get_case_path(name))[0], distribute_slack=False)
    assert (flow.from_power_mva + flow.to_power_mva).real.sum() == pytest.approx(loss_mw, abs=1e-3)


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("20 35 0 ", "20 36 0 ", "mpc.branch row 3: T_BUS=36"),
        (" 35 1 20", " 20 1 20", "bus 20 is defined more than once"),
        ("0    0.2", "0 0", "branch 3: impedance_pu=0"),
        ("0    0.2", "0 NaN", "branch 3: reactance_pu=nan"),
        ("0    0.2", "0", "line 12: .*row 3 has 10 columns; expected 11"),
        ("0    0.2", "0 high", "line 12: .*high is neither a variable"),
        ("150 1;\n];", "150", "to close the bracket of line 12"),
        ("= 100;", "= 0;", "baseMVA"),
        ("mpc.gen =", "mpc.other =", "mpc.gen is missing"),
        ("mpc.version = '2';", "mpc = scale_load(2, mpc);", "line 2: .*scale_load is neither"),
        ("mpc.version = '2';", "x = exec('os');", "line 2: cannot evaluate"),
        ("mpc.version = '2';", "x = " + "(" * 10_000, "at most 32 levels"),
        ("mpc.version = '2';", "x = zeros(1e5, 1e5);", "exceed the limit"),
        ("mpc.version = '2';", "x = ones(5000); for i = 1:1e6, x = x'; end", "more than the limit"),
        ("mpc.version = '2';", "mpc.note = evalc('mpc.baseMVA = 1');", "evalc is neither"),
        ("mpc.version = '2';", "while 1, end", "line 2: found 'while"),
        ("mpc.version = '2';", "mpc.bus3p = [1 3 12];", "mpc.bus3p cannot be modelled"),
        ("mpc.version = '2';", "mpc.bus_name = {'a'};", "mpc.bus_name has 1 items"),
        ("= 100;", "= (-8)^(1/3);", "line 3: .*complex"),
        ("= 100;", "= 100i;", "expected a real number"),
        ("= 100;", "= 1 / [1; 2];", "/ on a matrix"),
    ],
    ids=lambda value: value[:30],
)
def test_errors_name_the_cause(tmp_path, old, new, message):
    with pytest.raises(InvalidInputError, match=message):
        load_text(tmp_path, THREE_BUS_CASE.replace(old, new))


def test_a_dc_line_regulates_both_terminals_and_has_losses(tmp_path):
    line = "mpc.dcline = [20 35 1 10 0 0 0 1.01 0.99 0 20 -50 50 -50 50 1 0.05]; mpc = toggle_dcline(mpc, 'on');"
    flow = solve_power_flow(load_text(tmp_path, THREE_BUS_CASE + line), distribute_slack=False)
    np.testing.assert_allclose(np.abs(flow.voltage_pu), [1.02, 1.01, 0.99])
    assert flow.injection_mva.real[1:] == pytest.approx([-50, 8.5 - 20])


@pytest.mark.parametrize(
    "names",
    ['{"A"; \'B\'; "C ""x"""}', '["A"; "B"; "C ""x"""]', """{'A', 'y', 'C "x"'}'; mpc.bus_name{2} = ['' 'B']"""],
)
def test_bus_names_in_any_quotes(tmp_path, names):
    grid = load_text(tmp_path, THREE_BUS_CASE + f"mpc.bus_name = {names};")
    assert grid.buses.name.tolist() == [b"A", b"B", b'C "x"']


def test_format_version_1_and_another_output_name(tmp_path):
    expected = load_text(tmp_path, THREE_BUS_CASE).branches.reactance_pu
    version_1 = THREE_BUS_CASE.replace("function mpc", "function [baseMVA, bus, gen, branch]").replace("mpc.", "")
    for text in (version_1, THREE_BUS_CASE.replace("mpc", "s") + "mpc.branch = 1;"):
        np.testing.assert_array_equal(load_text(tmp_path, text).branches.reactance_pu, expected)


def test_a_name_in_another_encoding_is_refused_instead_of_changed(tmp_path):
    path = tmp_path / "case.m"
    path.write_bytes(f"{THREE_BUS_CASE}% Zürich\n".encode("cp1252"))
    assert len(load_model(path)[0].buses) == 3
    path.write_bytes(f"{THREE_BUS_CASE}mpc.bus_name = {{'a'; 'b'; 'Zürich'}};".encode("cp1252"))
    with pytest.raises(InvalidInputError, match=r"name='Z.rich' is not valid UTF-8"):
        load_model(path)


def test_tap_changers_and_switched_shunts(tmp_path):
    tables = "mpc.tap_changer = [3 -2 2 1 0.01 0.5]; mpc.switched_shunt = [7 20 3 1 4];"
    grid = load_text(tmp_path, THREE_BUS_CASE + tables)
    moved = apply_settings(grid, create_settings((SettingKind.TAP_POSITION, 2, -2), (SettingKind.SHUNT_STEP, 0, 3)))
    assert (moved.branches.ratio[2], moved.branches.shift_deg[2]) == pytest.approx((0.95, 148.5))
    assert moved.buses.shunt_susceptance_pu * grid.base_mva == pytest.approx([0, 5 + 8, 0])
