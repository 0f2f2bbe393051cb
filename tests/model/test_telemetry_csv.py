import numpy as np
import pytest

from gridtwin.errors import InvalidInputError
from gridtwin.model.importers.telemetry_csv import read_readings, read_sensors
from gridtwin.model.sensors import Position, Quality, SensorKind
from gridtwin.model.times import parse_time
from tests.model.support import EVENT_TIME, THREE_BUS_CASE, load_text

SENSORS = """\
sensor_id,gateway_id,kind,element_id,side,sigma,reporting
v-35,gw-1,voltage_pu,35,,0.004,
p-3ü,gw-2,p_flow_mw,3,to,0.5,periodic
cb-1f,gw-1,breaker,1,from,,on_change
"""
READINGS = f"""\
sensor_id,event_time,value,quality
cb-1f,{EVENT_TIME},closed,good
v-35,{EVENT_TIME},1.013,
p-3ü,{EVENT_TIME},-20,substituted|test
"""


def read_files(directory, sensor_text, reading_text, encoding="utf-8"):
    (directory / "s.csv").write_bytes(sensor_text.encode(encoding))
    (directory / "r.csv").write_bytes(reading_text.encode(encoding))
    sensors = read_sensors(directory / "s.csv", load_text(directory, THREE_BUS_CASE))
    return sensors, read_readings(directory / "r.csv", sensors)


SPELLINGS = {
    "plain": lambda text: text,
    "crlf": lambda text: text.replace("\n", "\r\n"),
    "no final newline": str.rstrip,
    "semicolons and decimal commas": lambda text: text.replace(",", ";").replace(".", ","),
    "tabs": lambda text: text.replace(",", "\t"),
    "spaces": lambda text: text.replace(",", " , "),
    "title, blank and comment rows": lambda text: "Export of 8 January\n" + text.replace("\n", "\n\n# note\n"),
    "extra column": lambda text: text.replace("\n", ",note\n"),
    "upper case": lambda text: text.replace("closed", "CLOSED").replace("sensor_id", "Sensor ID"),
    "commented row": lambda text: text + "#v-20,gw-1,voltage_pu,20,,0.004,\n",
    "stray quotes": lambda text: text.replace("\n", ',"5 inch\n').replace('"5 inch', "note", 1),
    "note of two lines": lambda text: text.replace("\n", ',"one,\ntwo"\n').replace('"one,\ntwo"', "note", 1),
    "other quality header": lambda text: text.replace("quality", "Quality Flag"),
    "short rows": lambda text: text.replace(",\n", "\n"),
    "time with an offset": lambda text: text.replace(EVENT_TIME, "2027-01-08 13:00:00.250000000+01:00"),
}


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
@pytest.mark.parametrize("spelling", SPELLINGS)
def test_spellings_give_the_same_values(tmp_path, spelling, encoding):
    convert = SPELLINGS[spelling]
    sensors, readings = read_files(tmp_path, convert(SENSORS), convert(READINGS), encoding)
    assert [text.decode() for text in sensors.id] == ["v-35", "p-3ü", "cb-1f"]
    assert sensors.gateway_id[sensors.gateway_index].tolist() == [b"gw-1", b"gw-2", b"gw-1"]
    assert sensors.kind.tolist() == [SensorKind.VOLTAGE_PU, SensorKind.P_FLOW_MW, SensorKind.BREAKER]
    assert (sensors.element_index.tolist(), sensors.side.tolist()) == ([2, 2, 0], [0, 1, 0])
    assert sensors.is_on_change.tolist() == [False, False, True]
    np.testing.assert_array_equal(sensors.sigma, [0.004, 0.5, np.nan])
    assert readings.sensor_index.tolist() == [2, 0, 1]
    assert readings.event_time_us.tolist() == [parse_time(EVENT_TIME)] * 3
    assert readings.value.tolist() == [Position.CLOSED, 1.013, -20]
    assert readings.quality.tolist() == [0, 0, Quality.SUBSTITUTED | Quality.TEST]


def test_files_may_have_only_a_header(tmp_path):
    sensors, readings = read_files(tmp_path, SENSORS.splitlines()[0], READINGS.splitlines()[0])
    assert (len(sensors), len(readings)) == (0, 0)


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("0.004", "0", "row 2, sensor_id 'v-35': sigma='0'"),
        ("0.5", "-0.5", "row 3, sensor_id 'p-3ü': sigma='-0.5'"),
        ("0.5", "0,5", "row 3 has 8 cells"),
        (",35,", ",36,", "element_id='36'; expected the ID of a bus"),
        (",3,to", ",4,to", "element_id='4'; expected the ID of a branch"),
        (",to,", ",,", "side=''"),
        ("voltage_pu", "voltage", "kind='voltage'"),
        ("p-3ü,gw", "v-35,gw", "sensor 'v-35' is defined more than once"),
        ("gw-2", "g" * 1000, "at most 256 bytes"),
        (",sigma,", ",deviation,", "the header lacks sigma"),
        ("Z,", ",", "row 2.*event_time=.*expected a time after 1970 with a UTC offset.*3 of 3 rows"),
        (",reporting", ",report_mode", "column 'report_mode' is unknown; rename it to reporting"),
        (",quality", ",state", "state='substituted'; expected quality flags in one column"),
    ],
    ids=lambda value: value[:20],
)
def test_errors_name_the_row_and_the_value(tmp_path, old, new, message):
    with pytest.raises(InvalidInputError, match=message):
        read_files(tmp_path, SENSORS.replace(old, new), READINGS.replace(old, new).replace("|test", ""))


@pytest.mark.parametrize(("delimiter", "separator"), [(";", "."), ("\t", ",")])
def test_possible_thousands_separator_is_refused_unless_another_row_decides(tmp_path, delimiter, separator):
    def read_values(*rows):
        lines = [("sensor_id", "event_time", "value"), *((sensor_id, EVENT_TIME, value) for sensor_id, value in rows)]
        text = "".join(f"{delimiter.join((*cells[:2], cells[2].replace('.', separator)))}\n" for cells in lines)
        return read_files(tmp_path, SENSORS, text)[1].value.tolist()

    with pytest.raises(InvalidInputError, match=f"row 3.*value='-1{separator}220'; expected no thousands separator"):
        read_values(("p-3ü", "999"), ("p-3ü", "-1.220"))
    assert read_values(("p-3ü", "0.999"), ("p-3ü", "-1.220")) == [0.999, -1.22]
    assert read_values(("v-35", "1.013"), ("p-3ü", "-1.220")) == [1.013, -1.22]


def test_id_in_another_encoding_is_refused_instead_of_changed(tmp_path):
    with pytest.raises(InvalidInputError, match=r"row 3: sensor_id=.*save the file as UTF-8"):
        read_files(tmp_path, SENSORS, READINGS, "cp1252")


def read_rows(directory, header, *rows):
    """Return the readings and the notes of a file whose rows lack the event time after the sensor ID."""
    sensors, _ = read_files(directory, SENSORS, READINGS)
    lines = [row.replace(",", f",{EVENT_TIME},", 1) for row in rows]
    (directory / "r.csv").write_text("\n".join([f"sensor_id,event_time,{header}", *lines]))
    notes = []
    return read_readings(directory / "r.csv", sensors, notes), notes


@pytest.mark.parametrize("row", ["v-35,NaN,", "v-35,,", "v-35,1e99,", "v-35,high,", "v-35,1.0,fine", "v-99,1.0,"])
def test_one_invalid_reading_is_skipped_and_reported(tmp_path, row):
    readings, notes = read_rows(tmp_path, "value,quality", "v-35,1.01,", row, "p-3ü,7,")
    assert (readings.value.tolist(), readings.quality.tolist()) == ([1.01, 7], [0, 0])
    assert len(notes) == 1
    assert "skipped 1 invalid readings, first row 3" in notes[0]


def test_an_invalid_position_hides_the_earlier_one(tmp_path):
    readings, _ = read_rows(tmp_path, "value", "cb-1f,closed", "cb-1f,ajar", "v-35,nan")
    assert readings.quality.tolist() == [0, Quality.INVALID, Quality.INVALID]


@pytest.mark.parametrize(
    ("header", "rows"),
    [
        ("value,note", ["p-3ü,1,062,", "v-35,1.01,"]),
        ("value,note", ["p-3ü,1,062.5", "v-35,1.01"]),
        ("value,quality", ["p-3ü,1,062,", "v-35,1.01,"]),
        ("value,", ["p-3ü,1,062", "v-35,1.01,"]),
    ],
)
def test_a_number_that_a_comma_splits_is_refused(tmp_path, header, rows):
    with pytest.raises(InvalidInputError, match=r"row 2.*value='1'; expected a number without a comma"):
        read_rows(tmp_path, header, *rows)


def test_unambiguous_numbers_are_read(tmp_path):
    readings, notes = read_rows(tmp_path, "value,sequence", 'p-3ü,"-1,062.5",1', "p-3ü,7,2", "p-3ü,\u22121 200.5,3")
    assert (readings.value.tolist(), notes) == ([-1062.5, 7, -1200.5], [])


def test_two_stray_quotes_do_not_swallow_the_rows_between(tmp_path):
    readings, _ = read_rows(tmp_path, "value,note,quality", 'v-35,1.5,"a,bad', "v-35,2.5,,", 'v-35,3.5,b",')
    assert (readings.value.tolist(), readings.quality.tolist()) == ([1.5, 2.5, 3.5], [Quality.INVALID, 0, 0])


@pytest.mark.parametrize(
    ("header", "refused_values", "accepted_values"),
    [
        (header, ("true", "yes", "1"), ("", "false", "0"))
        for header in ("invalid", "substituted", "test", "Is Questionable", "out_of_range_flag", "stale")
    ]
    + [(header, ("false", "no", "0"), ("", "true", "1")) for header in ("good", "Is Good", "ok")],
)
def test_a_boolean_column_of_a_quality_flag_is_refused_if_it_is_set(tmp_path, header, refused_values, accepted_values):
    path = tmp_path / "table.csv"
    path.write_text("sensor_id,gateway_id,kind,element_id,side,sigma\nv,g,voltage_pu,10,,0.01\n")
    sensors = read_sensors(path, load_text(tmp_path, THREE_BUS_CASE))
    text = f"sensor_id,event_time,value,{header}\nv,2027-01-08T12:00:00Z,1.0,"
    for value in refused_values:
        path.write_text(text + value)
        with pytest.raises(InvalidInputError, match="quality flags in one column"):
            read_readings(path, sensors)
    for value in accepted_values:
        path.write_text(text + value)
        assert read_readings(path, sensors).quality.tolist() == [0]
