"""What route handlers derive from one model."""

import asyncio
import contextlib

from gridtwin.api.gateways import GatewaySurveyor
from gridtwin.api.render_jobs import RenderModel
from gridtwin.api.renderer import Chunks, Renderer
from gridtwin.errors import UnavailableError
from gridtwin.log.client import ShardClient
from gridtwin.model.elements import ElementIndex
from gridtwin.model.system import System
from gridtwin.runtime.context import NodeContext
from gridtwin.telemetry.override_writer import OverrideWriter
from gridtwin.telemetry.queries import TelemetryQueries


class ModelServices:
    def __init__(self, context: NodeContext, system: System, shards: ShardClient, renderer: Renderer) -> None:
        self.system = system
        self.elements = ElementIndex(system)
        self.telemetry = TelemetryQueries(system, shards)
        self.overrides = OverrideWriter(context, self.telemetry)
        self.gateways = GatewaySurveyor(self.telemetry.list_gateway_health, context.clock.get_time_us)
        self._context = context
        self._renderer = renderer
        self._compressed_model: Chunks | None = None

    async def prepare(self) -> None:
        """Do now what every console would otherwise wait for. It also starts the first render process."""
        await asyncio.to_thread(self.elements.prepare)
        with contextlib.suppress(UnavailableError):
            await self.get_compressed_model()

    async def get_compressed_model(self) -> Chunks:
        if self._compressed_model is None:
            location = self._context.models.locate_model(self.system)
            self._compressed_model = await self._renderer.render(RenderModel(location))
        return self._compressed_model
