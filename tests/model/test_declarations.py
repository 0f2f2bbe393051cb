"""The point list's optional declarations: scan periods, deadbands and flush intervals."""

from dataclasses import replace

import numpy as np
import pytest

from gridtwin.errors import InvalidInputError
from gridtwin.model.assembly import build_system
from gridtwin.model.importers.telemetry_csv import read_sensors
from gridtwin.model.sensors import compute_max_reading_age_us
from gridtwin.model.storage import MANIFEST_NAME, compute_content_hash, load_system, save_system
from tests.model.support import THREE_BUS_CASE, load_text

SENSORS = """\
sensor_id,gateway_id,kind,element_id,side,sigma,reporting,scan_period_s,deadband,flush_interval_s
slow,gw-1,voltage_pu,35,,0.004,,10,,
fast,gw-1,p_injection_mw,35,,0.5,,1.5,,0.25
change,gw-2,p_flow_mw,3,to,0.5,on_change,10,1.25,
breaker,gw-1,breaker,1,from,,,10,,0.25
"""


def read_system(directory, text):
    (directory / "sensors.csv").write_text(text)
    grid = load_text(directory, THREE_BUS_CASE)
    return build_system(grid, read_sensors(directory / "sensors.csv", grid), 2)


@pytest.mark.parametrize("text", [SENSORS, SENSORS.replace(",", ";").replace(".", ",")])
def test_declarations_are_stored_with_their_sensors_and_gateways(tmp_path, text):
    save_system(read_system(tmp_path, text), tmp_path / "system")
    system = load_system(tmp_path / "system")
    sensors = system.sensors
    order = np.argsort(sensors.id)
    assert sensors.id[order].tolist() == [b"breaker", b"change", b"fast", b"slow"]
    np.testing.assert_array_equal(sensors.deadband[order], [np.nan, 1.25, np.nan, np.nan])
    flush_interval_s = sensors.gateway_flush_interval_s[sensors.gateway_index[order]]
    np.testing.assert_array_equal(flush_interval_s, [0.25, np.nan, 0.25, 0.25])
    assert compute_max_reading_age_us(sensors)[order].tolist() == [5_000_000, 5_000_000, 5_000_000, 13_000_000]
    assert compute_content_hash(system) == system.content_hash


def test_undeclared_columns_are_not_stored(tmp_path):
    system = read_system(tmp_path, "\n".join(line.rsplit(",", 3)[0] for line in SENSORS.splitlines()))
    save_system(system, tmp_path / "system")
    assert "deadband" not in (tmp_path / "system" / MANIFEST_NAME).read_text()
    loaded = load_system(tmp_path / "system")
    assert np.isnan(loaded.sensors.deadband).tolist() == [True] * 4
    assert compute_content_hash(loaded) == system.content_hash
    assert compute_content_hash(replace(system, sensors=replace(system.sensors, deadband=np.ones(4)))) != (
        system.content_hash
    )


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("1.5,,0.25", "1.5,,0.5", "flush_interval_s='0.5'; expected the value of the gateway's other rows"),
        ("0.25", "250", "gateway 'gw-1': flush_interval_s=250.0; expected 0 to 3"),
        ("1.25", "1%", "deadband='1%'; expected a number"),
        ("1.25", "-1", "sensor 'change': deadband=-1.0"),
        ("1.5", "1500", "scan_period_s=1500.0; expected 0 to 60"),
        ("10,,0.25", "10,1,0.25", "no value for a breaker"),
    ],
)
def test_invalid_declarations_are_refused(tmp_path, old, new, message):
    with pytest.raises(InvalidInputError, match=message):
        read_system(tmp_path, SENSORS.replace(old, new))
