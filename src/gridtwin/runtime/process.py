"""Settings of the current process."""

import contextlib
import os
import resource

THREAD_COUNT_VARIABLES = ("OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS", "MKL_NUM_THREADS", "NUMBA_NUM_THREADS")
MAX_OPEN_FILE_COUNT = 1 << 20


def configure_environment() -> None:
    """Make BLAS single-threaded, since parallelism comes from processes. Call this before importing NumPy."""
    for variable in THREAD_COUNT_VARIABLES:
        os.environ.setdefault(variable, "1")


def raise_open_file_limit() -> int:
    """Raise the soft limit on open files to the hard limit, and return the limit in effect."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    limit = MAX_OPEN_FILE_COUNT if hard_limit == resource.RLIM_INFINITY else hard_limit
    with contextlib.suppress(ValueError, OSError):
        resource.setrlimit(resource.RLIMIT_NOFILE, (limit, hard_limit))
    return resource.getrlimit(resource.RLIMIT_NOFILE)[0]
