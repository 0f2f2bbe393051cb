"""Reads the records of `gateways.py`."""

import contextlib
import pickle
from collections import defaultdict

import numpy as np

READING_DTYPE = np.dtype([("sensor", "i8"), ("time_us", "i8"), ("value", "f4"), ("quality", "u1"), ("at_s", "f8")])
IDENTITY = ["sensor", "time_us"]


def load_gateway_records(directory):
    """Return the sent readings, the acknowledged ones, and all records by kind. A kill can truncate the last record."""
    records, tables = defaultdict(list), []
    for path in directory.glob("gateways-*.record"):
        with path.open("rb") as record_file, contextlib.suppress(EOFError, pickle.UnpicklingError):
            while True:
                kind, *values = pickle.load(record_file)
                records[kind].append(values)
    for kind, fields in (("sent", 3), ("acknowledged", 4)):
        rows = records[kind]
        table = np.zeros(sum(len(row[2]) for row in rows), READING_DTYPE)
        for index, name in enumerate(READING_DTYPE.names[:fields]):
            table[name] = np.concatenate([row[2 + index] for row in rows])
        table["at_s"] = np.repeat([row[0] for row in rows], [len(row[2]) for row in rows])
        tables.append(table[np.lexsort((table["at_s"], table["value"], table["time_us"], table["sensor"]))])
    return *tables, records


def find_conflicts(readings):
    """Return the identities of sorted `readings` that have several values."""
    is_copy = readings[IDENTITY][1:] == readings[IDENTITY][:-1]
    return sorted(set(readings[IDENTITY][1:][is_copy & (np.diff(readings["value"]) != 0)].tolist()))
