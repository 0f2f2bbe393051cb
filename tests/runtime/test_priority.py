"""The order of priority. No unprivileged process can undo it, so `set_priority` runs in a child process."""

import os
import subprocess
import sys
from types import SimpleNamespace

import pytest

from gridtwin.runtime import priority


@pytest.mark.parametrize(("name", "has_idle_policy"), [("INTERACTIVE", False), ("BACKGROUND", True)])
def test_setting_a_priority_twice_lowers_it_once(name, has_idle_policy):
    code = (
        "import os; from gridtwin.runtime.priority import *;"
        f"set_priority(Priority.{name}); set_priority(Priority.{name}); print(os.nice(0), has_idle_policy())"
    )
    output = subprocess.run([sys.executable, "-c", code], capture_output=True, text=True, check=True).stdout
    assert output.split() == [str(max(int(priority.Priority[name]), os.nice(0))), str(has_idle_policy)]


@pytest.mark.parametrize("has_spare_cpu", [True, False])
def test_a_call_has_the_idle_policy_only_while_cpu_is_spare(monkeypatch, has_spare_cpu):
    monkeypatch.setattr(priority, "_get_monitor", lambda: SimpleNamespace(has_spare_cpu=has_spare_cpu))
    assert priority.run_on_spare_cpu(priority.has_idle_policy) == has_spare_cpu
    assert not priority.has_idle_policy()
    with pytest.raises(ZeroDivisionError):
        priority.run_on_spare_cpu(divmod, 1, 0)


def test_spare_time_counts_idle_and_niced_time_of_the_own_cores(tmp_path):
    cores, path = os.sched_getaffinity(0), tmp_path / "stat"
    rows = [f"cpu{index} 1000 1 2000 20 300 0 0 0" for index in ["", *cores, max(cores) + 1]]
    path.write_text("\n".join([*rows, "ctxt 5"]))
    assert priority.read_spare_cpu_s(path) == 321 * len(cores) / os.sysconf("SC_CLK_TCK")
    assert priority.read_spare_cpu_s(tmp_path / "absent") == 0
