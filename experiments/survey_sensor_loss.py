"""Counts what is published without being determined, and what is withheld, when sensors are lost at random.

python -m experiments.survey_sensor_loss --seed-count 60 --jobs 4
"""

import argparse
import itertools
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

import numpy as np

from gridtwin.estimation.estimator import Estimator
from gridtwin.model.state import Label
from tests.estimation.sensor_plans import find_withheld_values
from tests.estimation.support import create_case, create_system, find_undeterminable, flatten_state, get_errors
from tests.estimation.test_observability import expire_region, lose_sensors

PATTERNS = ("gateways", "pairs", "quantities", "expiry", "live expiry")


def count_results(case, state, estimator, is_rank_checked):
    is_determined, is_withheld = find_withheld_values(state, case.estimate_reference())
    is_inferred = flatten_state(state, "label") == Label.INFERRED
    return Counter(
        estimates=1,
        leaking=int(is_rank_checked and (is_inferred & find_undeterminable(case)).any()),
        over_6_sigma=int(get_errors(case, state).max(initial=0) > 6),
        determined=int(is_determined.sum()),
        withheld=int(is_withheld.sum()),
        rounds=estimator.round_count,
    )


def run_trial(trial):
    pattern, seed = trial
    if "expiry" not in pattern:
        name = ("case57", "case118", 150, "case_ACTIVSg200")[seed % 4]
        case = create_case(create_system(name, (1, 5, 12)[seed % 3], 10), seed)
        lose_sensors(case, pattern, np.random.default_rng(seed))
        estimator = Estimator(case.system)
        return count_results(case, case.estimate(estimator), estimator, True)
    counts, is_live, estimator = Counter(), pattern == "live expiry", Estimator(create_system(400, 4, 12))
    for step, case in enumerate(expire_region(seed) if seed % 4 == 0 else ()):
        if not is_live:
            estimator.reset()
        counts += count_results(case, case.estimate(estimator, is_live), estimator, step == 8)
    return counts


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed-count", type=int, default=60)
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--patterns", nargs="+", default=PATTERNS)
    arguments = parser.parse_args()
    with ProcessPoolExecutor(arguments.jobs) as executor:
        for pattern in arguments.patterns:
            trials = list(executor.map(run_trial, itertools.product([pattern], range(arguments.seed_count))))
            total = sum(trials, Counter())
            failed_seeds = [seed for seed, counts in enumerate(trials) if counts["leaking"] or counts["over_6_sigma"]]
            print(
                f"{pattern}: {total['estimates']} estimates, {total['leaking']} leaking, {total['over_6_sigma']} over 6"
                f" sigma {failed_seeds}, {total['withheld'] / total['determined']:.2%} withheld,"
                f" {total['rounds'] / total['estimates']:.1f} rounds"
            )


if __name__ == "__main__":
    main()
