"""What tells parallel circuits apart at both centres, whose branch IDs and keys can differ."""

import asyncio

from gridtwin.model.system import System
from gridtwin.protocol.sensor_table import list_circuit_ids


class CircuitIds:
    """Caches `list_circuit_ids` for one model."""

    def __init__(self) -> None:
        self._model_hash = ""
        self._ids: list[float] = []

    async def load_ids(self, system: System) -> list[float]:
        if system.content_hash != self._model_hash:
            self._ids = (await asyncio.to_thread(list_circuit_ids, system)).tolist()
            self._model_hash = system.content_hash
        return self._ids
