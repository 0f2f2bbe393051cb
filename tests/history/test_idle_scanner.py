"""A scanner that has stood in for the preferred one gives its memory back, and later its summaries."""

import time
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from gridtwin.history.shard_service import ShardHistory
from gridtwin.history.summary_files import SUMMARY_DIRECTORY_NAME


@pytest.mark.parametrize(
    ("idle_s", "open_scan_count", "has_process", "has_summaries"),
    [(0, 0, True, True), (15, 0, False, True), (90, 0, False, False), (90, 1, True, True)],
)
async def test_an_idle_scanner_ends_before_its_summaries(tmp_path, idle_s, open_scan_count, has_process, has_summaries):
    store = SimpleNamespace(directory=tmp_path, lost_segment_count=0, caches_live_entries=True)
    (tmp_path / SUMMARY_DIRECTORY_NAME).mkdir()
    now_s, history, process = time.monotonic(), ShardHistory(None, SimpleNamespace(store=store)), Mock()
    history._process, history._open_scan_count, history._used_at_s = process, open_scan_count, now_s
    await history.release_idle_resources(now_s + idle_s)
    assert (not process.close.called, store.caches_live_entries) == (has_process, has_process)
    assert (tmp_path / SUMMARY_DIRECTORY_NAME).exists() == has_summaries
