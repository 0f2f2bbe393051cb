"""A model's sensors as a sensor CSV (docs/models.md)."""

import csv
import io

import numpy as np

from gridtwin.model.export.selection import get_names
from gridtwin.model.importers.measurements import Model
from gridtwin.model.sensors import ELEMENT_TYPES, HAS_SIDE, IS_DISCRETE, SensorKind, Side
from gridtwin.model.validation import get_element_ids, take_by_type

_FORMULA_STARTS = ("=", "+", "-", "@", "\t", "\r")


def encode_point_list(model: Model) -> bytes:
    """`name` and `scale` are for the gateways' configuration. gridtwin ignores them."""
    grid, sensors = model.grid, model.sensors
    assert sensors is not None
    element_type, count = ELEMENT_TYPES[sensors.kind], len(sensors)
    tables = (
        grid.buses.source_id,
        grid.branches.source_id,
        grid.shunt_steps.source_id,
        grid.generators.source_id,
    )
    source_ids = [text.decode() for text in take_by_type(tables, element_type, sensors.element_index).tolist()]
    element_ids = get_element_ids(grid, element_type, sensors.element_index).tolist()
    names = [""] * count if model.sensor_names is None else [name.decode() for name in model.sensor_names.tolist()]
    columns = {
        "sensor_id": [text.decode() for text in sensors.id.tolist()],
        "gateway_id": [text.decode() for text in sensors.gateway_id[sensors.gateway_index].tolist()],
        "kind": np.array(get_names(SensorKind))[sensors.kind],
        "element_id": [
            text if text[:1].isalnum() and not text.isdecimal() else number
            for text, number in zip(source_ids, element_ids, strict=True)
        ],
        "side": np.where(HAS_SIDE[sensors.kind], np.array(get_names(Side))[sensors.side], ""),
        "sigma": np.where(IS_DISCRETE[sensors.kind], "", sensors.sigma.astype(str)),
        "reporting": np.select([sensors.is_manual, sensors.is_on_change], ["manual", "on_change"], "periodic"),
        "scan_period_s": np.where(np.isnan(sensors.scan_period_s), "", sensors.scan_period_s.astype(str)),
        "deadband": np.where(np.isnan(sensors.deadband), "", sensors.deadband.astype(str)),
        "flush_interval_s": np.strings.replace(sensors.gateway_flush_interval_s.astype(str), "nan", "")[
            sensors.gateway_index
        ],
        "name": [f"'{name}" if name.startswith(_FORMULA_STARTS) else name for name in names],
        "scale": [1] * count if model.sensor_scales is None else [f"{item:.12g}" for item in model.sensor_scales],
    }
    output = io.StringIO()
    writer = csv.writer(output, lineterminator="\n")
    writer.writerow(columns)
    writer.writerows(zip(*columns.values(), strict=True))
    return output.getvalue().encode()
