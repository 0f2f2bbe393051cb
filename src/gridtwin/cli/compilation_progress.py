"""Progress messages for a command that compiles its kernels in its own process."""

import gc
import math
import time
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager
from typing import cast

from numba.core import event

from gridtwin.cluster.kernels import COMPILATION_MESSAGE, PROGRESS_INTERVAL_S, compile_packages, get_compiler_count


class _CompilationListener(event.Listener):  # type: ignore[misc]
    """Numba raises its event for a compilation only, not for a kernel that it loads from the cache."""

    def __init__(self, report_progress: Callable[[str], None], packages: Sequence[str]) -> None:
        self._packages = packages
        self._report_progress = report_progress
        self._start_time_s: float | None = None
        self._report_time_s = math.inf

    def on_start(self, _: object) -> None:
        now_s = time.monotonic()
        if self._start_time_s is None:
            self._start_time_s = self._report_time_s = now_s
            gc.enable()  # The command may have suspended collection, but the compiler creates many cycles.
            self._report_progress(COMPILATION_MESSAGE)
            if get_compiler_count() > 1:
                compile_packages(self._packages, self._report_progress)
                self._report_time_s = time.monotonic()
        elif now_s - self._report_time_s >= PROGRESS_INTERVAL_S:
            self._report_time_s = now_s
            self._report_progress(f"  {now_s - self._start_time_s:3.0f} s")

    def on_end(self, _: object) -> None:
        pass


def report_compilation(
    report_progress: Callable[[str], None], packages: Sequence[str] = ()
) -> AbstractContextManager[object]:
    """Call `report_progress` when the first kernel is compiled inside the context, and periodically afterwards.

    With enough cores, the kernels of `packages` are then compiled in parallel.
    """
    listener = _CompilationListener(report_progress, packages)
    return cast(AbstractContextManager[object], event.install_listener("numba:compile", listener))
