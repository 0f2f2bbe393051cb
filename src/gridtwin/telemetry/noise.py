"""Estimates each gateway's noise from the scatter of its redundant sensors, for each period of event time.

A first pass detects bursts. In a strong burst it is biased twice: residuals are capped, and a clean reading shares the
residual of a noisy one. Variance-component estimation then refines the factors. See journal/measurement-model.md.
"""

import math

from gridtwin.arrays import FloatArray, RecordArray
from gridtwin.jit import compile_inline_kernel, compile_leaf_kernel
from gridtwin.telemetry.voting import (
    MAX_NOISE_SIGMAS,
    MAX_NOISE_SQUARE,
    NOISE_PERIOD_COUNT,
    NOISE_PERIOD_SHIFT,
    VotingArrays,
    collect_candidates,
)

MIN_SAMPLE_COUNT = 8
"""Fitted: with fewer residuals, one faulty sensor looks like a burst."""
MAX_WINDOW_PERIOD_COUNT = 5
"""Fitted: the periods that a burst of 1 s touches."""
START_PROBABILITY, END_PROBABILITY = 0.02, 0.2
"""Fitted: of a burst, in each period."""
MIN_REFINED_FACTOR = 9.0
"""Fitted: up to three times the stated sigma, the first pass is accurate enough."""
REFINEMENT_COUNT = 3
NEIGHBOUR_SAMPLE_COUNT = 0.25
"""Fitted: an adjacent period counts as one residual of two equal sensors."""
MAX_REFINED_SIGMAS = 60.0
"""Derived: five sigmas of the strongest burst of the field conditions. A larger residual is a fault or a change."""
MIN_GROSS_COUNT, MIN_GROSS_SHARE = 4, 0.15
"""Fitted: a gateway is faulty, and not noisy, if this many of its quantities have such a residual."""
MAX_REFINED_SQUARE = 16.0
"""Derived: a cap at four sigmas of the previous pass biases a Gaussian variance by 0.01%."""


@compile_inline_kernel
def _is_noisy(square_sum: float, count: float) -> bool:
    """Whether a chi-square sum exceeds its mean by eight standard deviations, plus a margin for its skew."""
    return bool(count >= MIN_SAMPLE_COUNT and square_sum > count + 8.0 * (2.0 * count) ** 0.5 + 15.0)


@compile_inline_kernel
def _add_residuals(arrays: VotingArrays, count: int, mean: float) -> None:
    """Add each candidate's squared normalized residual to the scatter of its gateway and period."""
    candidates = arrays.candidates
    weight_sum = max_square = 0.0
    for index in range(count):
        weight_sum += 1.0 / candidates[index]["variance"]
    for index in range(count):
        candidate = candidates[index]
        variance = max(candidate["variance"] - 1.0 / weight_sum, 0.25 * candidate["variance"])
        candidate["value"] = (candidate["value"] - mean) ** 2 / variance
        max_square = max(max_square, candidate["value"])
    for index in range(count if max_square < MAX_NOISE_SIGMAS**2 else 0):
        candidate = candidates[index]
        scatter = arrays.period_scatter[arrays.sensor_gateway[candidate["sensor_index"]], candidate["period"]]
        scatter["square_sum"] += min(candidate["value"], MAX_NOISE_SQUARE)
        scatter["count"] += 1.0


@compile_inline_kernel
def _add_factor_estimates(arrays: VotingArrays, count: int) -> bool:
    """Add (r^2 - v) / sigma^2 for each candidate, where r is its distance from the mean of the others, of variance v.

    Its weight is the square of the share that the candidate has in the variance of r (Fisher scoring).
    Return False, and add nothing, if the candidates are too far apart for noise.
    """
    candidates, origin = arrays.candidates, arrays.candidates[0]["value"]
    weight_sum = weighted_sum = 0.0
    for index in range(count):
        candidate = candidates[index]
        factor = arrays.noise_factor[arrays.sensor_gateway[candidate["sensor_index"]], candidate["period"]]
        weight_sum += 1.0 / (factor * candidate["variance"])
        weighted_sum += (candidate["value"] - origin) / (factor * candidate["variance"])
        if (candidate["value"] - origin) ** 2 > MAX_REFINED_SIGMAS**2 * (
            candidate["variance"] + candidates[0]["variance"]
        ):
            return False
    for index in range(count):
        candidate = candidates[index]
        gateway, value = arrays.sensor_gateway[candidate["sensor_index"]], candidate["value"] - origin
        variance = arrays.noise_factor[gateway, candidate["period"]] * candidate["variance"]
        other_variance = 1.0 / max(weight_sum - 1.0 / variance, 1e-6 * weight_sum)
        residual = value - (weighted_sum - value / variance) * other_variance
        square = min(residual**2, MAX_REFINED_SQUARE * (variance + other_variance))
        weight = (variance / (variance + other_variance)) ** 2
        scatter = arrays.period_scatter[gateway, candidate["period"]]
        scatter["square_sum"] += weight * (square - other_variance) / candidate["variance"]
        scatter["count"] += weight
    return True


@compile_leaf_kernel
def _find_burst_factor(scatters: RecordArray) -> float:
    """Return the largest significant ratio of variances in up to MAX_WINDOW_PERIOD_COUNT periods, or 1."""
    factor = 1.0
    for period in range(NOISE_PERIOD_COUNT):
        square_sum = count = 0.0
        for offset in range(MAX_WINDOW_PERIOD_COUNT * (scatters[period]["count"] > 0)):
            scatter = scatters[(period + offset) % NOISE_PERIOD_COUNT]
            square_sum, count = square_sum + scatter["square_sum"], count + scatter["count"]
            if _is_noisy(square_sum, count):
                factor = max(factor, square_sum / count)
    return factor


@compile_inline_kernel
def _compute_likelihood_ratio(scatter: RecordArray, factor: float) -> float:
    exponent = 0.5 * (scatter["square_sum"] * (1 - 1 / factor) - scatter["count"] * math.log(factor))
    return math.exp(min(max(float(exponent), -30.0), 30.0)) if scatter["count"] > 0 else 1.0


@compile_leaf_kernel
def _locate_burst(scatters: RecordArray, factor: float, newest_period: int, factors: FloatArray) -> None:
    """Set each period's expected factor, by the forward-backward algorithm on the odds of being in the burst.

    A period with too few residuals for a test of its own would otherwise outweigh the rest of the burst.
    """
    odds = START_PROBABILITY / END_PROBABILITY
    for offset in range(1, 1 + NOISE_PERIOD_COUNT):
        period = (newest_period + offset) % NOISE_PERIOD_COUNT
        odds = (odds * (1 - END_PROBABILITY) + START_PROBABILITY) / (odds * END_PROBABILITY + 1 - START_PROBABILITY)
        factors[period] = odds = odds * _compute_likelihood_ratio(scatters[period], factor)
    later = 1.0
    for offset in range(NOISE_PERIOD_COUNT, 0, -1):
        period = (newest_period + offset) % NOISE_PERIOD_COUNT
        odds = factors[period] * later
        factors[period] = 1 + (factor - 1) * odds / (1 + odds)
        later *= _compute_likelihood_ratio(scatters[period], factor)
        later = ((1 - END_PROBABILITY) * later + END_PROBABILITY) / (START_PROBABILITY * later + 1 - START_PROBABILITY)


@compile_leaf_kernel
def _refine_factors(scatters: RecordArray, factors: FloatArray) -> None:
    """Set the factors of one gateway. A period with few residuals leans on the two beside it."""
    for period in range(NOISE_PERIOD_COUNT):
        square_sum, count = float(scatters[period]["square_sum"]), float(scatters[period]["count"])
        for offset in (1, NOISE_PERIOD_COUNT - 1):
            scatter = scatters[(period + offset) % NOISE_PERIOD_COUNT]
            share = NEIGHBOUR_SAMPLE_COUNT / max(scatter["count"], NEIGHBOUR_SAMPLE_COUNT)
            square_sum, count = square_sum + share * scatter["square_sum"], count + share * scatter["count"]
        factors[period] = max(square_sum / count, 1.0) if count > 0 else 1.0


@compile_leaf_kernel
def estimate_noise(arrays: VotingArrays, review_count: int, as_of_us: int, quantities: RecordArray) -> None:
    """Set `noise_factor` for the suspect gateways, from the quantities in `reviews`."""
    is_selected, gateway_count = arrays.is_gateway_suspect, len(arrays.is_gateway_suspect)
    for pass_index in range(1 + REFINEMENT_COUNT):
        first_gateway, last_gateway = gateway_count, -1
        for review in range(review_count):
            quantity, row = arrays.reviews[review], quantities[arrays.reviews[review]]
            gateway = arrays.quantity_gateway[quantity]
            if is_selected[gateway]:
                first_gateway, last_gateway = min(first_gateway, gateway), max(last_gateway, gateway)
                count = collect_candidates(arrays, quantity, as_of_us)
                if count > 1 and pass_index == 0:
                    _add_residuals(arrays, count, row["value"])
                elif count > 1:
                    tally = arrays.gateway_scatter[gateway]
                    tally["square_sum"] += not _add_factor_estimates(arrays, count)
                    tally["count"] += 1.0
        for gateway in range(first_gateway, last_gateway + 1):
            if not is_selected[gateway]:
                continue
            scatters, factors = arrays.period_scatter[gateway], arrays.noise_factor[gateway]
            tally = arrays.gateway_scatter[gateway]  # Of the quantities beyond MAX_REFINED_SIGMAS, and of all.
            if pass_index == 0:
                factor = _find_burst_factor(scatters)
                is_selected[gateway] = factor >= MIN_REFINED_FACTOR
                if factor > 1:
                    _locate_burst(scatters, factor, as_of_us >> NOISE_PERIOD_SHIFT, factors)
            elif tally["square_sum"] >= max(MIN_GROSS_COUNT, MIN_GROSS_SHARE * tally["count"]):
                # Such scatter comes from wrong sensors. As noise, it would hide them from the vote.
                is_selected[gateway] = False
                for period in range(NOISE_PERIOD_COUNT):
                    factors[period] = 1.0
            else:
                _refine_factors(scatters, factors)
            tally["square_sum"] = tally["count"] = 0.0
            for period in range(NOISE_PERIOD_COUNT):
                scatters[period]["square_sum"] = scatters[period]["count"] = 0.0
