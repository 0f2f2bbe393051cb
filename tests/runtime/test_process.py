import gc
import os
import subprocess
import sys

import pytest

from gridtwin.runtime import process


@pytest.mark.parametrize(
    ("flags", "configured", "expected"),
    [
        (process.AVX512_FLAGS, None, "SkylakeX"),
        (process.AVX512_FLAGS, "Haswell", "Haswell"),
        (process.AVX512_FLAGS - {"avx512vl"}, None, None),
    ],
)
def test_avx512_kernels_are_selected_only_where_the_processor_has_them(monkeypatch, flags, configured, expected):
    monkeypatch.setattr(os, "environ", {"OPENBLAS_CORETYPE": configured} if configured else {})
    monkeypatch.setattr(process, "_read_processor_flags", lambda: list(flags))
    process.configure_environment()
    assert os.environ.get("OPENBLAS_CORETYPE") == expected


def test_garbage_collection_is_suspended_only_during_a_command():
    with process.suspend_garbage_collection():
        assert not gc.isenabled()
    gc.unfreeze()
    assert gc.isenabled()


COLLAPSE_SCRIPT = """
import mmap, resource
from gridtwin.runtime.process import collapse_huge_pages
dense, sparse = (mmap.mmap(-1, size << 20, mmap.MAP_PRIVATE) for size in (8, 256))
dense[:] = content = bytes(range(256)) * (len(dense) // 256)
for offset in range(0, len(sparse), 1 << 20):
    sparse[offset] = 1
resident_kib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
collapse_huge_pages()
assert resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - resident_kib < 32 << 10
assert dense[:] == content
"""


def test_huge_pages_keep_the_content_and_make_no_sparse_range_resident():
    subprocess.run([sys.executable, "-c", COLLAPSE_SCRIPT], check=True)
