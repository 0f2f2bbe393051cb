"""Readers of model files."""

import os
from pathlib import Path

from gridtwin.errors import InvalidInputError
from gridtwin.model.files import read_file
from gridtwin.model.grid import Grid
from gridtwin.model.importers.matpower import parse_matpower
from gridtwin.model.sensors import Readings, Sensors
from gridtwin.model.storage import load_system
from gridtwin.model.validation import validate_grid


def load_model(path: str | os.PathLike[str]) -> tuple[Grid, Sensors | None, Readings | None]:
    """Read a model file or a system directory, with the sensors and readings that it contains."""
    path = Path(path)
    if path.is_dir():
        system = load_system(path)
        return system.grid, system.sensors, None
    content = read_file(path)
    try:
        grid = parse_matpower(content)
        validate_grid(grid)
    except InvalidInputError as error:
        raise InvalidInputError(f"{path}: {error}") from error
    return grid, None, None
