"""An answer is stored as a state and rendered on request, so its bytes depend on the exporters (P8)."""

import hashlib
import tarfile
import tomllib
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest

from gridtwin.model.export import export_state
from gridtwin.model.state import Label, concatenate_states, create_unknown_area_state
from gridtwin.model.storage import load_system

DIGESTS = {
    "json": "c73c879912549bf9",
    "csv": "ad60fe7070ff3724",
    "matpower": "6301e0301df4eea2",
    "arrow": "b72f3700fa6e5ba1",
}
"""Computed with release 0.2.0. Never rewrite them."""
FILE_DIGESTS = {"arrow": "4b9e38423cbcc1c8", "parquet": "0292c96ba39e5d7b"}
"""Of the whole files, computed with release 0.3.0. Never rewrite them."""


def export_stored_state(directory, file_format):
    with tarfile.open(Path(__file__).with_name("cluster-0.2.0.tar.xz")) as archive:
        archive.extractall(directory, filter="data")
    system = load_system(directory / "model")
    areas = range(system.partition.area_count)
    state = concatenate_states([create_unknown_area_state(system.partition, area) for area in areas])
    for cells in (state.buses[::2], state.branches[::2]):
        cells["value"], cells["sigma"], cells["label"] = 1 + np.arange(len(cells))[:, None] / 64, 0.25, Label.OBSERVED
    return export_state(system, state, None, 7, 1_600_000_000_000_000, file_format)


def compute_digest(directory, file_format):
    data = export_stored_state(directory, file_format)
    if file_format == "arrow":
        # Parquet is written from the same table. The framing of both belongs to the version of pyarrow.
        table = pa.ipc.open_file(data).read_all()
        names = [item.chunk(0).dictionary.to_pylist() for item in table.columns if pa.types.is_dictionary(item.type)]
        data = repr(
            (table.to_pydict().keys(), table.drop(["as_of"]).to_pydict(), table.schema.metadata, names)
        ).encode()
    return hashlib.sha256(data).hexdigest()[:16]


@pytest.mark.parametrize("file_format", DIGESTS)
def test_a_state_of_an_earlier_release_is_exported_with_the_same_bytes(tmp_path, file_format):
    assert compute_digest(tmp_path, file_format) == DIGESTS[file_format]


@pytest.mark.parametrize("file_format", FILE_DIGESTS)
def test_every_installation_writes_the_same_files(tmp_path, file_format):
    assert hashlib.sha256(export_stored_state(tmp_path, file_format)).hexdigest()[:16] == FILE_DIGESTS[file_format]
    project = tomllib.loads((Path(__file__).parents[2] / "pyproject.toml").read_text())["project"]
    assert f"pyarrow=={pa.__version__}" in project["dependencies"]
