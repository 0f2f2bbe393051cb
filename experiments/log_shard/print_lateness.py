"""Prints, for each second with a late flush, the 99th percentile over the gateways of their slowest acknowledgement.

Usage: python print_lateness.py DIRECTORY, with the directory of `gridtwin bench --record`.
"""

import sys
from pathlib import Path

import numpy as np

from gridtwin.verification.checker import load_records

records = load_records(Path(sys.argv[1]), ("gateways",))
flushes = np.concatenate([record.storage.gateways.flushes for record in records])
is_sent = flushes["sent_at_us"] > 0
delays_ms = np.where(is_sent, flushes["acknowledged_at_us"] - flushes["sent_at_us"], 0) / 1000
print("unacknowledged:", np.count_nonzero(delays_ms < 0), "p50, p99:", np.percentile(delays_ms[is_sent], [50, 99]))
p99_ms = [np.percentile(delays_ms[:, start : start + 10].max(axis=1), 99) for start in range(0, delays_ms.shape[1], 10)]
print({second: round(delay_ms) for second, delay_ms in enumerate(p99_ms) if delay_ms > 120})
