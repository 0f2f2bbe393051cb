"""The order in which a machine's CPU and disk serve the work of a cluster. No step needs a privilege.

1. Acknowledgements and versions keep the default priority.
2. `Priority.INTERACTIVE` is for work that a person waits for: what-ifs, history and rendered answers.
3. `Priority.BACKGROUND` is for work that nobody waits for, such as compaction.

The idle policy would protect the live path better from interactive work too, but starves it on a full machine, and an
unprivileged thread cannot leave it (journal/priorities.md).
"""

import contextlib
import enum
import os


class Priority(enum.IntEnum):
    """Each value is a niceness."""

    INTERACTIVE = 6
    """A fifth of a busy core. A niceness of 15 would leave 3%, in which no history query is answered."""
    BACKGROUND = 19
    """With the idle policy for the CPU and the disk."""


def set_priority(priority: Priority, pid: int = 0) -> None:
    """Lower the priority of the calling thread, or the main thread of `pid`, and of all that it starts.

    Repeating the call changes nothing.
    """
    import psutil

    os.setpriority(os.PRIO_PROCESS, pid, max(priority, os.getpriority(os.PRIO_PROCESS, pid)))
    is_background = priority is Priority.BACKGROUND
    if is_background:
        with contextlib.suppress(AttributeError, OSError):
            os.sched_setscheduler(pid, os.SCHED_IDLE, os.sched_param(0))
    with contextlib.suppress(AttributeError, psutil.Error, OSError):
        psutil.Process(pid or None).ionice(
            *((psutil.IOPRIO_CLASS_IDLE,) if is_background else (psutil.IOPRIO_CLASS_BE, 7))
        )
