import gc
import os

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
