"""Open bugs of a gateway's spool. Each is in docs/known-issues.md."""

import pytest

from gridtwin.client.spool import Spool
from gridtwin.client.spool_records import SpoolRecord
from gridtwin.protocol.batch import create_batches


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="W752: only the removal of a whole segment is recorded")
def test_a_batch_that_was_acknowledged_before_closing_is_not_replayed_again(tmp_path):
    spool = Spool(tmp_path, "gw-a")
    records = [
        SpoolRecord(batch, None) for time_us in (10**15, 10**15 + 1) for batch in create_batches(0, time_us, 1.0)
    ]
    spool.release_batch(spool.write_batches(records)[0])
    spool.close()
    spool = Spool(tmp_path, "gw-a")
    spool.close()
    assert len(spool.recovered) == 1
