"""Takes cores away from running processes."""

import contextlib
import os
from collections.abc import Callable, Iterable, Iterator

import psutil


def _list_threads(pids: Iterable[int]) -> set[int]:
    """Return the IDs of the threads of `pids` and of their descendants."""
    thread_ids = set[int]()
    for pid in pids:
        with contextlib.suppress(psutil.Error):
            for process in (psutil.Process(pid), *psutil.Process(pid).children(recursive=True)):
                with contextlib.suppress(psutil.Error):
                    thread_ids.update(thread.id for thread in process.threads())
    return thread_ids


def _replace_affinity(pids: Iterable[int], old_cores: set[int], new_cores: set[int]) -> None:
    for thread_id in _list_threads(pids):
        with contextlib.suppress(ProcessLookupError):
            if os.sched_getaffinity(thread_id) == old_cores:
                os.sched_setaffinity(thread_id, new_cores)


@contextlib.contextmanager
def confine_processes(list_pids: Callable[[], Iterable[int]], core_count: int) -> Iterator[None]:
    """Confine the processes and their descendants to `core_count` of the caller's cores, unless they have their own."""
    all_cores = os.sched_getaffinity(0)
    cores = set(sorted(all_cores)[:core_count])
    _replace_affinity(list_pids(), all_cores, cores)
    try:
        yield
    finally:
        _replace_affinity(list_pids(), cores, all_cores)
