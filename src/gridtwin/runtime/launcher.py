"""Starts a command that the kernel kills when its parent dies, even while the command is paused.

This file is also the intermediate script, which must start quickly and therefore imports only the standard library.
"""

import ctypes
import os
import signal
import sys
from collections.abc import Sequence

PR_SET_PDEATHSIG = 1


def bind_to_parent(command: Sequence[str]) -> list[str]:
    """Return the arguments that run `command` until the thread that starts it exits (Linux only)."""
    return [sys.executable, "-I", "-S", __file__, str(os.getpid()), *command]


def get_module_command(module: str, *arguments: object) -> list[str]:
    """Return the arguments that run a Python module without the working directory on its import path."""
    return [sys.executable, "-P", "-m", module, *map(str, arguments)]


def _execute(parent_pid: int, command: list[str]) -> None:
    if sys.platform == "linux":
        ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, int(signal.SIGKILL))
    if os.getppid() != parent_pid:
        sys.exit("the parent process has already exited")
    os.execvp(command[0], command)


if __name__ == "__main__":
    _execute(int(sys.argv[1]), sys.argv[2:])
