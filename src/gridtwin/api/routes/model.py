"""The static model: elements, areas and sensors."""

import asyncio
import gzip
from typing import Annotated

import msgspec
from aiohttp import hdrs, web

from gridtwin.api.limits import BULK
from gridtwin.api.routing import Call, Parameters, RouteTable
from gridtwin.errors import InvalidInputError, NotFoundError
from gridtwin.model.times import parse_time
from gridtwin.protocol.operator import GridModel, SensorInfo
from gridtwin.protocol.sensor_info import describe_sensors

MAX_SENSOR_KEYS = 500

SENSOR_BATCH_SIZE = 2000
"""Described in one step of the event loop."""
MODEL_DOCUMENT_REVISION = 3
"""Part of the entity tag. Raise it with each new column, so that a browser replaces its cached copy."""

routes = RouteTable("Model")


ModelHash = Annotated[str | None, msgspec.Meta(description="The model of any version; by default that of the latest.")]


class ModelParameters(Parameters):
    model_hash: ModelHash = None
    time: Annotated[str | None, msgspec.Meta(description="Instead, the model in force at this event time.")] = None
    known_at: Annotated[int | None, msgspec.Meta(description="Instead, as this version knows it.")] = None


class SensorParameters(Parameters):
    model_hash: ModelHash = None
    bus_id: int | None = None
    branch_id: int | None = None
    sensor_id: str | None = None
    gateway_id: str | None = None
    indices: Annotated[list[int], msgspec.Meta(max_length=MAX_SENSOR_KEYS)] | None = None


@routes.add("GET", "/v1/model", rate_limit=BULK, response_type=GridModel)
async def get_model(call: Call, parameters: ModelParameters) -> web.StreamResponse:
    """Return the buses, branches, breakers, substations and areas, as columns.

    Rows are in the order of the rows of the updates that have this `model_hash`.
    """
    request, services = call.request, call.services
    if parameters.time is None and parameters.known_at is None:
        model = await services.find_model(parameters.model_hash)
    elif parameters.model_hash is None:
        time_us = None if parameters.time is None else parse_time(parameters.time, "time")
        system = await services.reader.load_model(await services.find_manifest(parameters.known_at), time_us)
        model = await services.models.prepare(system)
    else:
        raise InvalidInputError("expected either model_hash, or time and known_at")
    entity_tag = f'W/"{model.system.content_hash}-{MODEL_DOCUMENT_REVISION}"'
    headers: dict[str, str] = {hdrs.ETAG: entity_tag, hdrs.CACHE_CONTROL: "private, no-cache"}
    if request.headers.get(hdrs.IF_NONE_MATCH) == entity_tag:
        return web.Response(status=304, headers=headers)
    headers |= {hdrs.CONTENT_TYPE: "application/json", hdrs.VARY: hdrs.ACCEPT_ENCODING}
    chunks = await model.get_compressed_model()
    if "gzip" in request.headers.get(hdrs.ACCEPT_ENCODING, ""):
        headers[hdrs.CONTENT_ENCODING] = "gzip"
    else:
        chunks = [await asyncio.to_thread(gzip.decompress, b"".join(chunks))]
    return await services.renderer.send(request, chunks, headers)


@routes.add("GET", "/v1/sensors")
async def list_sensors(call: Call, parameters: SensorParameters) -> list[SensorInfo]:
    """Describe the sensors on a bus, a branch or a gateway, one sensor, or the sensors at some indices.

    Give exactly one parameter besides `model_hash`. `indices` are the sensor indices of an update's rejections.
    """
    model = await call.services.find_model(parameters.model_hash)
    system, elements = model.system, model.elements
    if sum(value is not None for value in msgspec.structs.astuple(parameters)[1:]) != 1:
        raise InvalidInputError("expected exactly one of bus_id, branch_id, sensor_id, gateway_id and indices")
    if parameters.bus_id is not None:
        indices = elements.find_element_sensors(elements.buses.find_row(parameters.bus_id), is_branch=False)
    elif parameters.branch_id is not None:
        indices = elements.find_element_sensors(elements.branches.find_row(parameters.branch_id), is_branch=True)
    elif parameters.sensor_id is not None:
        indices = [elements.sensors.find_row(parameters.sensor_id)]
    elif parameters.gateway_id is not None:
        gateway = elements.gateways.find_row(parameters.gateway_id)
        indices = list(range(*system.gateway_sensor_start[gateway : gateway + 2]))
    else:
        indices = parameters.indices or []
    for index in indices:
        if not 0 <= index < len(system.sensors):
            raise NotFoundError(f"sensor index={index} does not exist; expected 0 to {len(system.sensors) - 1}")
    descriptions: list[SensorInfo] = []
    for start in range(0, len(indices), SENSOR_BATCH_SIZE):
        descriptions += describe_sensors(system, indices[start : start + SENSOR_BATCH_SIZE])
        await asyncio.sleep(0)
    return descriptions
