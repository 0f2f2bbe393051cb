"""Open bugs of model files. Each is in docs/known-issues.md."""

import pytest

from gridtwin.errors import InvalidInputError
from tests.known_bugs.test_field_faults import mark_open_bug
from tests.model.test_raw import read_case


@mark_open_bug("F520: a RAW tap between two positions renumbers the higher ones")
def test_raw_tap_positions_do_not_depend_on_the_present_ratio(tmp_path):
    taps = read_case(tmp_path, transformer=["1,2,0,'1'\n0,0.1\n0.96,0,0,0,0,0,1,2,1.1,0.9,1.1,0.9,5\n1"]).taps
    assert taps.ratio[taps.position == 4] == pytest.approx([1.1])


@pytest.mark.xfail(raises=InvalidInputError, strict=True, reason="F503: a multi-terminal DC line is refused")
def test_raw_multi_terminal_dc_line_is_modelled(tmp_path):
    converters = [f"{bus},1,20,15,0,1,110,1,1,1.5,0.5,0.01,{setpoint}" for bus, setpoint in ((1, 500), (2, 10))]
    line = "\n".join(["'M',2,2,1,1,1", *converters, "1,1", "2,2", "1,2,'1',1,1"])
    assert len(read_case(tmp_path, ntermdc=[line]).generators) == 3
