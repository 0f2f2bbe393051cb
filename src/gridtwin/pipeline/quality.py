"""Prometheus metrics for the quality of a worker's newest estimate. They are computed when they are scraped."""

from collections.abc import Callable, Iterator, Mapping

import numpy as np
from prometheus_client.core import GaugeMetricFamily
from prometheus_client.registry import Collector

from gridtwin.model.frame import RejectionReason
from gridtwin.model.state import Label, Reason, State, create_unknown_state
from gridtwin.topology.estimator import AnyEstimator, TopologyEstimator


class QualityCollector(Collector):
    """A worker without current states reports zeros, so that a sum over the workers counts each area once."""

    def __init__(self, get_estimate: Callable[[], tuple[AnyEstimator, Mapping[int, State]]]) -> None:
        self._get_estimate = get_estimate

    def collect(self) -> Iterator[GaugeMetricFamily]:
        estimator, by_area = self._get_estimate()
        states = [create_unknown_state(0, 0, 0), *by_area.values()]
        values = GaugeMetricFamily("gridtwin_estimate_values", "Estimated values.", labels=["quantity", "label"])
        for quantity, columns in (
            ("voltage", [state.buses["label"][:, 0] for state in states]),
            ("flow", [state.branches["label"][:, 0] for state in states]),
            ("position", [state.breakers["label"] for state in states]),
        ):
            counts = np.bincount(np.concatenate(columns), minlength=len(Label)).tolist()
            for label in Label:
                values.add_metric([quantity, label.name.lower()], counts[label])
        yield values
        rejected = GaugeMetricFamily("gridtwin_estimate_rejected_sensors", "Rejected sensors.", labels=["reason"])
        reasons = np.concatenate([state.rejections["reason"] for state in states])
        for reason in RejectionReason:
            rejected.add_metric([reason.name.lower()], int(np.count_nonzero(reasons == reason)))
        yield rejected
        unconverged_count = sum(bool((state.buses["reason"] == Reason.NOT_CONVERGED).any()) for state in states)
        expanded_count = len(estimator.expanded_groups) if isinstance(estimator, TopologyEstimator) else 0
        for name, description, value in (
            ("areas", "Areas that this worker estimates.", len(by_area)),
            ("unconverged_areas", "Areas with a value whose solve did not converge.", unconverged_count),
            ("rounds", "Exchanges of boundary values in the newest attempt.", estimator.round_count),
            ("expanded_groups", "Voltage levels of the whole grid whose switches are solved for.", expanded_count),
        ):
            yield GaugeMetricFamily(f"gridtwin_estimate_{name}", description, value * bool(by_area))
