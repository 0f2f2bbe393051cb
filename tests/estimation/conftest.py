import numpy as np
import pytest

from gridtwin.estimation.explanations import conclusion


@pytest.fixture(params=[True, False], ids=["protected", "unprotected"])
def has_protection(request, monkeypatch):
    """Without protection levels, the sigmas after a fault must equal the reference's too."""

    def measure_no_variances(search, *_):
        yield
        return np.zeros((search.scorer.region.layout.constraint_start, 2))

    if not request.param:
        monkeypatch.setattr(conclusion, "measure_protection_variances", measure_no_variances)
    return request.param
