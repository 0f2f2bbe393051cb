"""Settings of the current process."""

import contextlib
import ctypes
import functools
import gc
import math
import os
import resource
import threading
import time
from collections.abc import Iterator
from pathlib import Path

THREAD_COUNT_VARIABLES = ("OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS", "MKL_NUM_THREADS", "NUMBA_NUM_THREADS")
AVX512_FLAGS = frozenset({"avx512f", "avx512cd", "avx512bw", "avx512dq", "avx512vl"})
"""What OpenBLAS's SkylakeX kernels need."""
MAX_OPEN_FILE_COUNT = 1 << 20
M_TRIM_THRESHOLD = -1
M_TOP_PAD = -2
M_MMAP_THRESHOLD = -3
M_ARENA_MAX = -8
MIN_MAPPED_BYTES = 4 << 20
MIN_MAPPED_LASTING_BYTES = 24 << 10
MADV_COLLAPSE = 25
HUGE_PAGE_BYTES = 2 << 20
MIN_RESIDENT_SHARE = 0.85
"""Of a range that becomes a huge page, which makes all of it resident."""
COLLAPSE_INTERVAL_S = 15.0
COLLAPSE_PAUSE_FACTOR = 10.0
MIN_COLLAPSE_PAUSE_S = 0.002
CLOCK_OFFSET_VARIABLE = "GRIDTWIN_FAULT_CLOCK_OFFSET_S"
"""For fault tests: seconds that a node adds to its wall clock."""


def configure_environment() -> None:
    """Make BLAS single-threaded. Call this before importing NumPy or Numba."""
    for variable in THREAD_COUNT_VARIABLES:
        os.environ.setdefault(variable, "1")
    # OpenBLAS selects by model number, which hypervisors hide, and then runs dense products at half the speed.
    if AVX512_FLAGS.issubset(_read_processor_flags()):
        os.environ.setdefault("OPENBLAS_CORETYPE", "SkylakeX")


def raise_open_file_limit() -> int:
    """Raise the soft limit on open files to the hard limit, and return the limit in effect."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    limit = MAX_OPEN_FILE_COUNT if hard_limit == resource.RLIM_INFINITY else hard_limit
    with contextlib.suppress(ValueError, OSError):
        resource.setrlimit(resource.RLIMIT_NOFILE, (limit, hard_limit))
    return resource.getrlimit(resource.RLIMIT_NOFILE)[0]


def retain_freed_memory() -> None:
    """Make glibc keep up to 32 MiB of freed memory, instead of returning it and faulting it in for the next buffer."""
    with contextlib.suppress(AttributeError, OSError):
        ctypes.CDLL(None).mallopt(M_TRIM_THRESHOLD, 32 << 20)
    _set_mapping_threshold(MIN_MAPPED_BYTES)


@contextlib.contextmanager
def map_lasting_arrays() -> Iterator[None]:
    """After `retain_freed_memory`: give even small arrays their own mappings, which return to the system when freed.

    In the heap they would leave holes that only `release_freed_memory` returns, while it blocks every allocation.
    """
    _set_mapping_threshold(MIN_MAPPED_LASTING_BYTES)
    try:
        yield
    finally:
        _set_mapping_threshold(MIN_MAPPED_BYTES)


def _set_mapping_threshold(size_bytes: int) -> None:
    with contextlib.suppress(AttributeError, OSError):
        set_option = ctypes.CDLL(None).mallopt
        set_option(M_MMAP_THRESHOLD, size_bytes)
        set_option(M_TOP_PAD, min(size_bytes // 2, 128 << 10))  # An array that fits the padding is never mapped.


def collapse_huge_pages(pause_factor: float = 0.0) -> int:
    """Move the densely used anonymous memory to huge pages, and return their number. Linux 6.1 or later can do that.

    It takes about 1 ms for each page, without the GIL. Freeing a part of such a page still returns that part.
    A thread that uses the page waits meanwhile, so each is followed by a pause of `pause_factor` times its duration.
    """
    count, flags = 0, ctypes.create_string_buffer(HUGE_PAGE_BYTES // resource.getpagesize())
    with contextlib.suppress(AttributeError, OSError):
        if "[never]" in Path("/sys/kernel/mm/transparent_hugepage/enabled").read_text():
            return 0  # The call would override the administrator's choice.
        library, size = ctypes.CDLL(None), ctypes.c_size_t(HUGE_PAGE_BYTES)
        for addresses, permissions, *_, name in map(str.split, Path("/proc/self/maps").read_text().splitlines()):
            if permissions != "rw-p" or name not in ("0", "[heap]"):  # A line without a name ends with the inode.
                continue
            start, stop = (int(address, 16) for address in addresses.split("-"))
            for page in range(-(-start // HUGE_PAGE_BYTES), stop // HUGE_PAGE_BYTES):
                address = ctypes.c_void_p(page * HUGE_PAGE_BYTES)
                is_mapped = library.mincore(address, size, flags) == 0
                if is_mapped and flags.raw.count(1) >= MIN_RESIDENT_SHARE * len(flags):
                    start_s = time.thread_time()
                    count += library.madvise(address, size, MADV_COLLAPSE) == 0
                    if (pause_s := pause_factor * (time.thread_time() - start_s)) > MIN_COLLAPSE_PAUSE_S:
                        time.sleep(pause_s)
    return count


@functools.cache
def maintain_huge_pages() -> None:
    """Start one thread that keeps collapsing what has become dense. A log node gains 4%; see journal/log-costs.md."""

    def collapse_forever() -> None:
        while True:
            collapse_huge_pages(COLLAPSE_PAUSE_FACTOR)
            time.sleep(COLLAPSE_INTERVAL_S)

    threading.Thread(target=collapse_forever, name="huge-pages", daemon=True).start()


def use_one_heap() -> None:
    """Call this before any thread starts. glibc gives each its own heap, whose free end `malloc_trim` keeps."""
    with contextlib.suppress(AttributeError, OSError):
        ctypes.CDLL(None).mallopt(M_ARENA_MAX, 1)


@functools.cache
def freeze_heap() -> None:
    """Exclude the present objects, mostly modules and kernels, from all later collections. Only the first call counts.

    A role whose objects for one model have reference cycles calls it before it creates them, or they would stay.
    """
    gc.freeze()


def release_freed_memory() -> None:
    """Make glibc return the free pages inside its heaps, which it otherwise keeps after a large structure is freed."""
    with contextlib.suppress(AttributeError, OSError):
        ctypes.CDLL(None).malloc_trim(0)


@contextlib.contextmanager
def suspend_garbage_collection() -> Iterator[None]:
    """For a command that exits afterwards: never collect the objects that it creates, not even at exit.

    Collections over Numba's modules would take 40% of a small estimate's time.
    """
    gc.disable()
    try:
        yield
    finally:
        gc.freeze()
        gc.enable()


def get_core_count() -> int:
    """Return the number of cores that this process may use, given its affinity and its cgroup's quota."""
    core_count = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
    with contextlib.suppress(OSError, ValueError):
        quota_us, period_us = Path("/sys/fs/cgroup/cpu.max").read_text().split()
        core_count = min(core_count, math.ceil(int(quota_us) / int(period_us)))
    return core_count


def _read_processor_flags() -> list[str]:
    with contextlib.suppress(OSError), Path("/proc/cpuinfo").open() as file:
        return next((line.split() for line in file if line.startswith("flags")), [])
    return []
