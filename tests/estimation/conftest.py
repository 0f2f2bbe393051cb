import numpy as np
import pytest

from gridtwin.estimation.compilation import interpret_stages
from gridtwin.estimation.explanations import conclusion
from gridtwin.estimation.warmup import warm_up_kernels


@pytest.fixture(params=[True, False], ids=["protected", "unprotected"])
def has_protection(request, monkeypatch):
    """Without protection levels, the sigmas after a fault must equal the reference's too."""

    def measure_no_variances(search, *_):
        yield
        return np.zeros((search.scorer.region.layout.constraint_start, 2))

    if not request.param:
        monkeypatch.setattr(conclusion, "measure_protection_variances", measure_no_variances)
    return request.param


@pytest.fixture
def interpreted_stages():
    """For a test that patches a kernel, which a compiled stage would not notice."""
    warm_up_kernels()
    with interpret_stages():
        yield
