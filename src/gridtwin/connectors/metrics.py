"""The Prometheus metrics of `gridtwin gateway run`."""

import contextlib
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import TYPE_CHECKING, Any, SupportsFloat

import numpy as np
from prometheus_client import CollectorRegistry, ProcessCollector, start_http_server
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric

from gridtwin.connectors.rules import OUTCOMES
from gridtwin.errors import InvalidInputError

if TYPE_CHECKING:
    from gridtwin.connectors.service import GatewayService

_Definition = tuple[str, str, Callable[[Any], SupportsFloat]]
_DEVICE_METRICS: tuple[_Definition, ...] = (
    ("connected", "1 while the device's connection is open.", lambda item: item.link.session is not None),
    ("points", "The device's mapped points.", lambda item: len(item.points.points)),
    (
        "unknown_points",
        "Mapped points whose present reading is flagged or missing.",
        lambda item: np.count_nonzero(item.points.points["quality"]),
    ),
    ("failures_total", "Failed connections and attempts.", lambda item: item.link.failure_count),
    ("losses_total", "Link losses, restarts and overflows that voided points.", lambda item: item.points.loss_count),
    ("skipped_objects_total", "Objects that are no input, such as counters.", lambda item: item.link.skipped_count),
)
_GATEWAY_METRICS: tuple[_Definition, ...] = (
    ("connected", "1 while the gateway is connected to the cluster.", lambda item: item.client.is_connected),
    ("unacknowledged_batches", "Batches in memory or in the spool.", lambda item: item.client.unacknowledged_count),
    ("acknowledged_readings_total", "Readings that the cluster has stored.", lambda item: item.acknowledged_count),
)
_CENTRE_METRICS: tuple[_Definition, ...] = (
    (
        "unreachable_gateways",
        "Gateways that this centre does not answer.",
        lambda items: sum(not item.is_reachable for item in items),
    ),
    (
        "unacknowledged_batches",
        "The backlog for this centre.",
        lambda items: sum(item.unacknowledged_count for item in items),
    ),
    (
        "dropped_readings_total",
        "Readings that only the other centre has.",
        lambda items: sum(item.dropped_reading_count for item in items),
    ),
)


def _create_metrics(label: str, definitions: Iterable[_Definition], items: Mapping[str, Any]) -> Iterator[Metric]:
    for name, description, read_value in definitions:
        family = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
        metric = family(f"gridtwin_field_{label}_{name}", description, labels=[label])
        for item_name, item in items.items():
            metric.add_metric([item_name], float(read_value(item)))
        yield metric


class ServiceCollector:
    """It only reads numbers, so it can run in the server's thread."""

    def __init__(self, service: "GatewayService") -> None:
        self._service = service

    def collect(self) -> Iterator[Metric]:
        readers = {reader.link.device.name: reader for reader in self._service.readers}
        yield from _create_metrics("device", _DEVICE_METRICS, readers)
        gateways = {gateway.client.gateway_id: gateway for gateway in self._service.gateways}
        yield from _create_metrics("gateway", _GATEWAY_METRICS, gateways)
        yield from _create_metrics("centre", _CENTRE_METRICS, self._service.list_centres())
        metric = CounterMetricFamily("gridtwin_field_samples", "Received values.", labels=["device", "outcome"])
        for name, reader in readers.items():
            for outcome, count in zip(OUTCOMES, reader.points.outcome_counts.tolist(), strict=True):
                metric.add_metric([name, outcome], count)
        yield metric


@contextlib.contextmanager
def serve_metrics(service: "GatewayService", address: tuple[str, int] | None) -> Iterator[None]:
    if address is None:
        yield
        return
    registry = CollectorRegistry()
    registry.register(ServiceCollector(service))
    ProcessCollector(registry=registry)
    try:
        server, _ = start_http_server(address[1], address[0], registry)
    except OSError as error:
        raise InvalidInputError(f"metrics_address={list(address)} is unusable: {error}") from error
    try:
        yield
    finally:
        server.shutdown()
        server.server_close()
