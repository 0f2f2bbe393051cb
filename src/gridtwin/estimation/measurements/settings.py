"""An area's reported tap positions, shunt steps and generator statuses, and the parameters that follow from them."""

import math
from typing import NamedTuple

import numpy as np

from gridtwin.arrays import BoolArray, ByteArray, ComplexArray, FloatArray, IndexArray, Int64Array, RecordArray
from gridtwin.estimation.compilation import (
    compile_allocating,
)
from gridtwin.estimation.measurements.expiry import MAX_LIVE_SILENCE_US
from gridtwin.estimation.network.layout import Tables
from gridtwin.model.frame import Frame
from gridtwin.model.gateways import GatewayStatus
from gridtwin.model.grid import Branches
from gridtwin.model.sensors import MAX_READING_AGE_US, SETTING_KINDS
from gridtwin.model.settings import (
    SETTING_ELEMENT_TYPES,
    TAP_PARAMETERS,
    compute_shunt_changes,
    count_setting_quantities,
    create_unknown_settings,
)
from gridtwin.model.state import SettingKind
from gridtwin.model.system import System
from gridtwin.model.tables import select_rows
from gridtwin.model.validation import find_element_buses
from gridtwin.structs import Struct, define_struct

MAX_ROUNDING_ERROR = 0.25
"""A reading that is further from an integer, such as that of a tap changer in motion, gives no position."""
_GENERATOR_STATUS = int(SettingKind.GENERATOR_STATUS)


class NominalParameters(NamedTuple):
    """The parameters of the branches and buses whose reported setting has changed. Indices are the `System`'s."""

    branch_index: IndexArray
    branches: Branches
    bus_index: IndexArray
    shunt_admittance_pu: ComplexArray


@define_struct
class ReportedSettings(Struct):
    """The settings of one area that have a sensor.

    The last usable report gives the nominal parameters. Once it is unusable, they are only a point of linearization.
    """

    rows: RecordArray
    """SETTING_DTYPE. Only `reported_value` changes."""
    is_fresh: BoolArray
    """Where the latest frame has a reading of a position that exists, from a trusted gateway."""
    sensors: Int64Array
    sensor_setting: Int64Array
    """For each of `sensors`, its index in `rows`."""
    _sensor_gateway: Int64Array
    _may_be_fused: BoolArray
    _is_current: BoolArray
    _is_distrusted: BoolArray
    _sensor_counts: ByteArray
    _position_start: Int64Array
    _all_positions: FloatArray
    _applied: FloatArray
    _is_changed: BoolArray

    def __init__(self, system: System, area: int) -> None:
        self._grid = grid = system.grid
        stop = int(system.partition.quantity_start[area + 1])
        self.quantity_rows = np.arange(stop - count_setting_quantities(system, area), stop, dtype=np.int32)
        self.rows = create_unknown_settings(system, self.quantity_rows)
        self.is_fresh = np.zeros(len(self.rows), np.bool_)
        self.table_rows = [self._list_table_rows(*row) for row in self.rows[["kind", "element_index"]].tolist()]
        """For each setting, its rows in `grid.taps` or `grid.shunt_steps`."""
        tables = {SettingKind.TAP_POSITION: grid.taps.position, SettingKind.SHUNT_STEP: grid.shunt_steps.step}
        self.positions = [
            tables[kind][rows] if kind in tables else np.arange(2)
            for kind, rows in zip(self.rows["kind"].tolist(), self.table_rows, strict=True)
        ]
        self._position_start = np.cumsum([0, *map(len, self.positions)], dtype=np.int64)
        self._all_positions = np.concatenate([np.zeros(0), *self.positions])
        self._applied, self._is_changed = np.full(len(self.rows), np.nan), np.zeros(len(self.rows), np.bool_)
        partition, elements = system.partition, self.rows["element_index"]
        self.bus_index = find_element_buses(grid, SETTING_ELEMENT_TYPES[self.rows["kind"]], elements)
        self._local_index = np.where(
            self.rows["kind"] == SettingKind.TAP_POSITION,
            elements - partition.branch_start[area],
            self.bus_index - partition.bus_start[area],
        )
        gateways = partition.gateway_start[area : area + 2]
        sensors = slice(*system.gateway_sensor_start[gateways])
        self.sensors = int(sensors.start) + np.flatnonzero(np.isin(system.sensors.kind[sensors], SETTING_KINDS))
        self.sensor_setting = system.sensor_target_index[self.sensors].astype(np.int64) - (stop - len(self.rows))
        self._sensor_gateway = system.sensors.gateway_index[self.sensors].astype(np.int64) - gateways[0]
        self._is_current = np.zeros(gateways[1] - gateways[0], np.bool_)
        self._may_be_fused = np.zeros(len(self.sensors), np.bool_)
        self._sensor_counts = np.zeros(len(self.rows), np.uint8)
        self.reset()

    def _list_table_rows(self, kind: int, element_index: int) -> IndexArray:
        if kind == SettingKind.TAP_POSITION:
            return np.flatnonzero(self._grid.taps.branch_index == element_index).astype(np.int32)
        if kind == SettingKind.SHUNT_STEP:
            shunt_id = self._grid.shunt_steps.shunt_id
            return np.flatnonzero(shunt_id == shunt_id[element_index]).astype(np.int32)
        return np.zeros(0, np.int32)

    def reset(self) -> None:
        """Forget every report. The caller restores the model's parameters."""
        self.rows["reported_value"] = self._applied[:] = np.nan
        self._is_distrusted, self._marked = np.zeros_like(self._is_current), b""

    def load_frame(self, frame: Frame, is_live: bool) -> tuple[Frame, NominalParameters | None]:
        """Return `frame` without the settings' quantities, and the parameters that have changed, if any."""
        if len(self.rows) == 0:
            return frame, None
        count = len(frame.quantities) - len(self.rows)
        is_changed = load_reports(self, frame.quantities[count:], frame.excluded, frame.gateway_age_us, is_live)
        parameters = self._compute_parameters(self._is_changed) if is_changed else None
        return Frame(frame.quantities[:count], frame.breakers, frame.excluded, frame.gateway_age_us), parameters

    def mark_unknown_settings(self, tables: Tables, has_failed: BoolArray, distrusted_gateways: list[int]) -> bool:
        """Flag the taps and shunts without a usable report in `tables`. Return whether that has changed any flag.

        A report from a gateway that regains trust is usable from the next frame on.
        """
        if len(self.rows) == 0:
            return False
        self._is_distrusted[:] = has_failed
        for gateway in distrusted_gateways:
            if 0 <= gateway < len(has_failed):
                self._is_distrusted[gateway] = True
        remove_untrusted_reports(self)
        if self._marked == self.is_fresh.tobytes():
            return False
        self._marked, is_changed = self.is_fresh.tobytes(), False
        for table, kind, unknown_name, free_name in (
            (tables.branches, SettingKind.TAP_POSITION, "has_unknown_tap", "is_tap_free"),
            (tables.buses, SettingKind.SHUNT_STEP, "has_unknown_shunt", "is_shunt_free"),
        ):
            is_unknown = np.zeros(len(table), np.bool_)
            is_unknown[self._local_index[(self.rows["kind"] == kind) & ~self.is_fresh]] = True
            is_changed |= bool((is_unknown != table[unknown_name]).any())
            table[free_name] = is_unknown & (table[free_name] | ~table[unknown_name])
            table[unknown_name] = is_unknown
        return is_changed

    def find_silent_rows(self, gateway_status: ByteArray) -> BoolArray:
        """Return the settings whose sensors are all on gateways with a `gateway_status` of SILENT or EXPIRED."""
        is_reporting = gateway_status[self._sensor_gateway] < GatewayStatus.SILENT.value
        return np.asarray(np.bincount(self.sensor_setting[is_reporting], minlength=len(self.rows)) == 0)

    def find_reported_rows(self, is_selected: BoolArray) -> IndexArray:
        """Return the table row of the reported position of each selected tap or shunt that has one."""
        reported = self.rows["reported_value"]
        indices = np.flatnonzero(is_selected & ~np.isnan(reported))
        return np.array([self.table_rows[i][self.positions[i] == reported[i]].item() for i in indices], np.int32)

    def _compute_parameters(self, is_changed: BoolArray) -> NominalParameters:
        grid, kind = self._grid, self.rows["kind"]
        taps = select_rows(grid.taps, self.find_reported_rows(is_changed & (kind == SettingKind.TAP_POSITION)))
        branches = select_rows(
            grid.branches, taps.branch_index, **{name: getattr(taps, name) for name in TAP_PARAMETERS}
        )
        # A bus's shunt depends on the steps of all its switched shunts, changed or not.
        is_shunt = kind == SettingKind.SHUNT_STEP
        rows = self.find_reported_rows(is_shunt & (is_changed & is_shunt).any())
        bus_index, position = np.unique(grid.shunt_steps.bus_index[rows], return_inverse=True)
        admittance = grid.buses.shunt_conductance_pu[bus_index] + 1j * grid.buses.shunt_susceptance_pu[bus_index]
        np.add.at(admittance, position, compute_shunt_changes(grid.shunt_steps, rows))
        return NominalParameters(taps.branch_index, branches, bus_index, admittance)


@compile_allocating
def remove_untrusted_reports(settings: ReportedSettings) -> None:
    """A setting stays fresh if its fused reading includes one from a gateway that is neither silent nor distrusted."""
    counts = np.zeros((len(settings.rows), 2), np.int64)
    for sensor, gateway in enumerate(settings._sensor_gateway):
        is_trusted = settings._is_current[gateway] and not settings._is_distrusted[gateway]
        counts[settings.sensor_setting[sensor], int(is_trusted)] += settings._may_be_fused[sensor]
    for index in range(len(counts)):
        settings.is_fresh[index] &= counts[index, 1] > 0 and settings._sensor_counts[index] > counts[index, 0]


@compile_allocating
def load_reports(
    settings: ReportedSettings,
    quantities: RecordArray,
    excluded: RecordArray,
    gateway_age_us: IndexArray,
    is_live: bool,
) -> bool:
    """Return whether the parameters of a tap or a shunt have changed. `quantities` are those of the settings."""
    for gateway in range(len(gateway_age_us)):
        settings._is_current[gateway] = gateway_age_us[gateway] <= (
            MAX_LIVE_SILENCE_US if is_live else MAX_READING_AGE_US
        )
    cursor, has_changed = 0, False
    for index, sensor in enumerate(settings.sensors):
        while cursor < len(excluded) and excluded[cursor].sensor_index < sensor:
            cursor += 1
        is_excluded = cursor < len(excluded) and excluded[cursor].sensor_index == sensor
        settings._may_be_fused[index] = (
            gateway_age_us[settings._sensor_gateway[index]] <= MAX_READING_AGE_US and not is_excluded
        )
    for index in range(len(quantities)):
        settings._sensor_counts[index] = quantities[index].sensor_count
        settings.is_fresh[index] = abs(quantities[index].value - np.rint(quantities[index].value)) <= MAX_ROUNDING_ERROR
    remove_untrusted_reports(settings)
    for index in range(len(quantities)):
        row, position = settings.rows[index], np.rint(quantities[index].value)
        if settings.is_fresh[index] and position != row.reported_value:
            settings.is_fresh[index] = (
                position
                in settings._all_positions[settings._position_start[index] : settings._position_start[index + 1]]
            )
        row.reported_value = position if settings.is_fresh[index] else row.reported_value
        is_changed = row.reported_value != settings._applied[index] and not math.isnan(row.reported_value)
        settings._applied[index], settings._is_changed[index] = (
            row.reported_value,
            is_changed and row.kind != _GENERATOR_STATUS,
        )
        has_changed |= settings._is_changed[index]
    return has_changed
