"""The CSV file that assigns the addresses of devices to sensors."""

from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from gridtwin.arrays import BoolArray, FloatArray, IndexArray, Int64Array, TextArray
from gridtwin.connectors.config import Device
from gridtwin.connectors.protocols import get_protocol
from gridtwin.connectors.samples import STATION_SHIFT
from gridtwin.errors import InvalidInputError
from gridtwin.model.files import read_file
from gridtwin.model.importers.csv_table import CsvTable

REQUIRED_COLUMNS = ("sensor_id", "gateway_id", "address")
OPTIONAL_COLUMNS = ("device", "station", "scale", "offset", "invert")
_ALIASES = {
    "station": "common_address|ca|c?asdu(_?addr(ess)?)?|coa|id_?code",
    "scale": "factor|gain|multiplier|scaling|slope",
    "offset": "bias|intercept",
    "invert": "inversion|inverted|inverse|negated?|reversed?|polarity",
    "site": "substation",  # It is ignored, and no misspelling of `station`.
}
_BOOLEANS = dict.fromkeys(("", "0", "no", "false"), 0) | dict.fromkeys(("1", "yes", "true"), 1)


@dataclass(frozen=True)
class PointList:
    """The rows that have an address, sorted by device and key."""

    sensor_id: TextArray
    gateway_index: IndexArray
    key: Int64Array
    scale: FloatArray
    offset: FloatArray
    is_inverted: BoolArray
    gateway_ids: list[str]
    device_rows: dict[str, Int64Array]

    def get_rows(self, device_name: str) -> Int64Array:
        return self.device_rows[device_name]


def read_point_list(path: Path, devices: Sequence[Device]) -> PointList:
    content = read_file(path)
    try:
        return parse_point_list(content, devices)
    except InvalidInputError as error:
        raise InvalidInputError(f"{path}: {error}") from error


def parse_point_list(content: bytes, devices: Sequence[Device]) -> PointList:
    """Other columns, and rows without an address, are ignored, so that the sensor CSV can be the point list too."""
    table = CsvTable(content, REQUIRED_COLUMNS, OPTIONAL_COLUMNS, _ALIASES)
    is_skipped = table.get_words("address", [""]) == 0
    indices = {device.name.lower(): index for index, device in enumerate(devices)}
    device_index = table.get_choices("device", (indices | ({"": 0} if len(devices) == 1 else {})).get)
    table.require((device_index >= 0) | is_skipped, "device", "the name of a device in the configuration")
    station = table.get_optional_numbers("station")
    station = np.where(np.isnan(station), np.array([device.station for device in devices])[device_index], station)
    table.require((station >= 0) & (station < 0xFFFF) & (station % 1 == 0), "station", "an integer from 0 to 65534")
    address = np.zeros(len(table), np.int64)
    for protocol in dict.fromkeys(map(get_protocol, devices)):
        is_selected = np.array([get_protocol(device) == protocol for device in devices])[device_index] & ~is_skipped
        address[is_selected] = table.get_choices("address", protocol.parse_address)[is_selected]
        table.require(address >= 0, "address", protocol.address_format)
        if not protocol.has_several_stations:
            is_own = station == np.array([device.station for device in devices])[device_index]
            table.require(is_own | ~is_selected, "station", "no value, or the station of its device")
    scale, offset = table.get_optional_numbers("scale"), table.get_optional_numbers("offset")
    table.require(~np.isinf(scale) & (scale != 0), "scale", "a finite number other than 0")
    table.require(~np.isinf(offset), "offset", "a finite number")
    inversion = table.get_choices("invert", _BOOLEANS.get)
    table.require(inversion >= 0, "invert", "true, false or no value")
    sensor_id, (gateway_ids, gateway_index) = table.get_texts("sensor_id"), table.get_categories("gateway_id")
    rows, is_first = np.flatnonzero(~is_skipped), is_skipped.copy()
    is_first[rows[np.unique(sensor_id[rows], return_index=True)[1]]] = True
    table.require(is_first, "sensor_id", "one row with an address for each sensor")
    key = station.astype(np.int64) << STATION_SHIFT | address
    rows = rows[np.lexsort((key[rows], device_index[rows]))]
    used_gateways, used_index = np.unique(gateway_index[rows], return_inverse=True)
    starts = np.searchsorted(device_index[rows], range(len(devices) + 1))
    return PointList(
        sensor_id[rows],
        used_index.astype(np.int32),
        key[rows],
        np.nan_to_num(scale[rows], nan=1.0),
        np.nan_to_num(offset[rows]),
        inversion[rows] == 1,
        [name.decode() for name in gateway_ids[used_gateways].tolist()],
        {device.name: np.arange(starts[index], starts[index + 1]) for index, device in enumerate(devices)},
    )
