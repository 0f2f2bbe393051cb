"""What gateways have sent: raw readings, their checksums, and each gateway's health."""

import io
from typing import Annotated, Literal

import msgspec
import numpy as np
from aiohttp import hdrs, web

from gridtwin.api.application import create_json_response
from gridtwin.api.cpu_shares import CPU_SHARES_KEY
from gridtwin.api.limits import BULK
from gridtwin.api.model_services import ModelServices
from gridtwin.api.routing import Call, Parameters, RouteTable
from gridtwin.arrays import Int64Array, RecordArray
from gridtwin.errors import InvalidInputError, NotFoundError
from gridtwin.model.catalog import PointCatalog, get_sensor_keys
from gridtwin.model.sensors import Position, Quality, SensorKind
from gridtwin.model.times import format_time, parse_time
from gridtwin.protocol import operator as wire
from gridtwin.telemetry.messages import MAX_PAGE_READING_COUNT

MAX_JSON_READINGS = 2000
MAX_JSON_CHECKSUMS = 20_000
"""JSON is formatted on the event loop, so its size is limited; `format=npy` is for bulk."""
MEDIA_TYPES = ("application/json", "application/x-npy")

routes = RouteTable("Telemetry")


class RangeParameters(Parameters):
    start: Annotated[str, msgspec.Meta(description="The first event time, in RFC 3339.")]
    end: Annotated[str, msgspec.Meta(description="The event time at which the range ends, exclusive.")]
    gateway_id: str | None = None
    format: Literal["json", "npy"] = "json"

    def parse_range(self) -> tuple[int, int]:
        return parse_time(self.start, "start"), parse_time(self.end, "end")


class ReadingParameters(RangeParameters, kw_only=True):
    sensor_id: str | None = None
    limit: Annotated[int, msgspec.Meta(ge=1, le=MAX_PAGE_READING_COUNT)] = 1000
    after: Annotated[str, msgspec.Meta(pattern=r"^[0-9]{1,18}-[0-9]{1,9}(-[0-9]{1,10})?$")] | None = None


class ChecksumParameters(RangeParameters, kw_only=True):
    interval_us: Annotated[int, msgspec.Meta(ge=1)]
    gateway_indices: Annotated[
        list[Annotated[int, msgspec.Meta(ge=0, lt=2**31)]] | None,
        msgspec.Meta(description="Rows of the model's `gateway_ids`, as an alternative to `gateway_id`."),
    ] = None


class GatewayParameters(Parameters):
    status: wire.GatewayStatus | None = None
    gateway_id: str | None = None
    limit: Annotated[int, msgspec.Meta(ge=0, le=100_000)] = 100


async def _send_array(call: Call, array: RecordArray, headers: dict[str, str]) -> web.StreamResponse:
    file = io.BytesIO()
    np.save(file, array, allow_pickle=False)
    headers[hdrs.CONTENT_TYPE] = MEDIA_TYPES[1]
    return await call.services.renderer.send(call.request, [file.getvalue()], headers)


def _describe_readings(catalog: PointCatalog, readings: RecordArray) -> list[wire.Reading]:
    points = catalog.point_index[readings["sensor_index"]]
    is_breaker = (catalog.get_column("kind", points) == SensorKind.BREAKER).tolist()
    sensor_ids = catalog.get_column("id", points).tolist()
    return [
        wire.Reading(
            sensor_ids[row].decode(),
            format_time(event_time_us),
            Position(int(value)).name.lower() if is_breaker[row] else value,
            [str(flag.name).lower() for flag in Quality(quality)],
            is_conflict,
        )
        for row, (event_time_us, _, value, quality, is_conflict) in enumerate(readings.tolist())
    ]


def _find_sensor_keys(model: ModelServices, sensor_id: str) -> Int64Array:
    """Return the key of each sensor that has had the ID."""
    keys = model.telemetry.catalog.find_retired_keys(sensor_id)
    try:
        keys += get_sensor_keys(model.system, np.array([model.elements.sensors.find_row(sensor_id)])).tolist()
    except NotFoundError:
        if not keys:
            raise
    return np.array(keys)


@routes.add("GET", "/v1/readings", media_types=MEDIA_TYPES, response_type=wire.ReadingPage)
async def list_readings(call: Call, parameters: ReadingParameters) -> web.StreamResponse:
    """Return a page of the stored readings of one gateway or one sensor, present or removed, by event time.

    Copies of a reading appear once, and conflicting values all appear. The page includes everything that was
    acknowledged before the request. With `format=npy` the next page's `after` is in `Gridtwin-Next-After`.
    """
    model = await call.services.find_model_of_readings()
    catalog = model.telemetry.catalog
    if parameters.gateway_id is not None and parameters.sensor_id is None:
        gateway_keys = catalog.find_gateway_keys(parameters.gateway_id)
        sensors = np.concatenate([catalog.sensor_key[catalog.get_points(key)] for key in gateway_keys], dtype=np.int64)
    elif parameters.sensor_id is not None and parameters.gateway_id is None:
        sensors = _find_sensor_keys(model, parameters.sensor_id)
    else:
        raise InvalidInputError("expected exactly one of gateway_id and sensor_id")
    if parameters.format == "json" and parameters.limit > MAX_JSON_READINGS:
        raise InvalidInputError(f"limit={parameters.limit} needs format=npy; JSON allows {MAX_JSON_READINGS}")
    after = None if parameters.after is None else tuple(map(int, parameters.after.split("-")))
    async with call.request.app[CPU_SHARES_KEY].take_scan_turn(call.principal.name, call.request):
        page = await model.telemetry.read_readings(sensors, *parameters.parse_range(), parameters.limit, after)
    next_after = "-".join(map(str, page.next_after)) if page.next_after else None
    if parameters.format == "npy":
        return await _send_array(call, page.readings, {"Gridtwin-Next-After": next_after} if next_after else {})
    return create_json_response(wire.ReadingPage(_describe_readings(catalog, page.readings), next_after))


@routes.add("GET", "/v1/checksums", rate_limit=BULK, media_types=MEDIA_TYPES, response_type=list[wire.GatewayChecksums])
async def list_checksums(call: Call, parameters: ChecksumParameters) -> web.StreamResponse:
    """Return the count and checksum of the distinct readings in each interval, for some gateways or all."""
    model = await call.services.find_model_of_readings()
    catalog = model.telemetry.catalog
    gateway_ids, gateways = catalog.gateways.id, catalog.gateway_key.astype(np.int64)
    if parameters.gateway_indices:
        if (index := max(parameters.gateway_indices)) >= len(gateways):
            raise InvalidInputError(f"gateway_index={index} is invalid; expected 0 to {len(gateways) - 1}")
        gateways = gateways[parameters.gateway_indices]
    if parameters.gateway_id is not None:
        if parameters.gateway_indices:
            raise InvalidInputError("expected at most one of gateway_id and gateway_indices")
        gateways = np.array(catalog.find_gateway_keys(parameters.gateway_id)[:1])
    start_us, end_us = parameters.parse_range()
    checksum_count = len(gateways) * -((start_us - end_us) // parameters.interval_us)
    if parameters.format == "json" and checksum_count > MAX_JSON_CHECKSUMS:
        raise InvalidInputError(f"{checksum_count} checksums need format=npy; JSON allows {MAX_JSON_CHECKSUMS}")
    async with call.request.app[CPU_SHARES_KEY].take_scan_turn(call.principal.name, call.request):
        digests = await model.telemetry.compute_digests(gateways, start_us, end_us, parameters.interval_us)
    if parameters.format == "npy":
        return await _send_array(call, digests, {})
    rows = zip(gateway_ids[gateways].tolist(), digests["count"].tolist(), digests["checksum"].tolist(), strict=True)
    return create_json_response(
        [
            wire.GatewayChecksums(gateway_id.decode(), counts, [f"{checksum:016x}" for checksum in checksums])
            for gateway_id, counts, checksums in rows
        ]
    )


@routes.add("GET", "/v1/gateways", rate_limit=BULK)
async def list_gateways(call: Call, parameters: GatewayParameters) -> wire.GatewayReport:
    """Return how many gateways are silent or replaying, and each one's gaps, backlog and expected completion.

    Gateways that need attention come first. The report is at most a few seconds old; `time` says when it was made.
    """
    model = await call.services.find_model()
    gateway = None if parameters.gateway_id is None else model.elements.gateways.find_row(parameters.gateway_id)
    survey = await model.gateways.get_survey()
    return await survey.create_report(model.system, parameters.status, gateway, parameters.limit)
