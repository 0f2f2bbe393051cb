"""Keeps which stations have a fast clock, across restarts. A backlog shows that only at its end."""

import asyncio
from collections.abc import Sequence
from pathlib import Path

import msgspec
import structlog

from gridtwin.connectors.device_points import DevicePoints
from gridtwin.files import read_checked_json, write_checked_json

SAVE_INTERVAL_S = 0.5

logger = structlog.get_logger()


class ClockVerdictFile:
    def __init__(self, path: Path, devices: Sequence[DevicePoints]) -> None:
        """Apply the verdicts in `path` to `devices`. If it is damaged, every clock may be fast."""
        self._path, self._devices = path, devices
        self._saved: dict[int, list[int]] = {}
        """The stations, by device ID."""
        self._error = ""
        try:
            self._saved = read_checked_json(path, dict[int, list[int]])
        except FileNotFoundError:
            return
        except (OSError, msgspec.DecodeError) as error:
            logger.error("clock_verdicts_damaged", path=str(path), error=str(error))
            self._saved = {points.device_id: points.stations for points in devices}
        for points in devices:
            points.mark_fast_stations(self._saved.get(points.device_id, []))

    async def keep_saving(self) -> None:
        while True:
            await asyncio.sleep(SAVE_INTERVAL_S)
            await self.save_changes()

    async def save_changes(self) -> None:
        verdicts = {points.device_id: stations for points in self._devices if (stations := points.list_fast_stations())}
        if verdicts == self._saved:
            return
        try:
            await asyncio.to_thread(write_checked_json, self._path, verdicts)
            self._saved, self._error = verdicts, ""
        except OSError as error:
            if str(error) != self._error:
                logger.warning("clock_verdicts_not_saved", path=str(self._path), error=str(error))
            self._error = str(error)
