"""Compiles or loads the scanner's kernels."""

import numpy as np

from gridtwin.history import breaker_index, summary_kernels
from gridtwin.history.point_layout import PointLayout
from gridtwin.history.tables import build_past_table
from gridtwin.log.entries import Entry
from gridtwin.protocol.packing import BatchPacker
from gridtwin.telemetry import translation, warmup
from gridtwin.telemetry.layout import TableLayout


def warm_up_kernels() -> None:
    translation.warm_up_kernels()
    layout = TableLayout(warmup.create_empty_system())
    table = build_past_table(layout, [Entry(0, 0, 0, 0, b"")], {0: np.zeros(1, np.int64)}, [0], 1)
    table.add_entry(b"")
    table.build_columns([0], 1)
    workspace = summary_kernels.Workspace(PointLayout(layout.catalog), [0])
    accumulator = workspace.create_accumulator(0)
    spans, claims = np.zeros(0, summary_kernels.SPAN_DTYPE), np.zeros(0, summary_kernels.CLAIM_DTYPE)
    summary_kernels.accumulate_payload(accumulator, np.frombuffer(b"", np.uint8), spans, claims)
    summary_kernels.take_period(accumulator, 0, workspace.outputs)
    BatchPacker().pack_payload(workspace.outputs[0, :0])
    breaker_index.warm_up_kernels()
