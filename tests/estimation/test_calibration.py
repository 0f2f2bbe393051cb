"""Published sigmas when the readings fit the model less well than their own sigmas state."""

import numpy as np
import pytest

from gridtwin.estimation.estimator import Estimator
from tests.estimation.support import create_case, create_system, get_errors


@pytest.mark.parametrize(("noise", "max_one_sigma_share"), [(1.0, 0.8), (1.25, 1.0)])
def test_live_sigmas_grow_with_a_misfit_that_is_too_small_for_a_search(noise, max_one_sigma_share):
    system = create_system(1000, 4)
    estimator, errors = Estimator(system), []
    for step in range(16):
        case = create_case(system, step // 8, noise=noise, time_s=0.3 * step)
        errors.append(get_errors(case, case.estimate(estimator, is_live=step > 0)))
    errors = np.concatenate([errors[7], errors[15]])
    errors = errors[errors > 1e-3]
    assert (errors < 3).mean() > 0.995
    assert (errors < 1).mean() < max_one_sigma_share
