"""The order of priority. No unprivileged process can undo it, so `set_priority` runs in a child process."""

import os
import subprocess
import sys

import pytest

from gridtwin.runtime.priority import Priority


@pytest.mark.parametrize(("name", "policy"), [("INTERACTIVE", os.SCHED_OTHER), ("BACKGROUND", os.SCHED_IDLE)])
def test_setting_a_priority_twice_lowers_it_once(name, policy):
    code = (
        "import os; from gridtwin.runtime.priority import *;"
        f"set_priority(Priority.{name}); set_priority(Priority.{name}); print(os.nice(0), os.sched_getscheduler(0))"
    )
    output = subprocess.run([sys.executable, "-c", code], capture_output=True, text=True, check=True).stdout
    assert list(map(int, output.split())) == [max(Priority[name], os.nice(0)), policy]
