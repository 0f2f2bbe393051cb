"""Prints when, where and why the versions of a recorded benchmark lacked values.

Usage: unknown_values.py RECORD_DIRECTORY
"""

import sys
from collections import Counter
from pathlib import Path

import numpy as np

from gridtwin.model.state import Label, Reason
from gridtwin.verification.checker import load_records

ROW_COUNT = 45


def print_unknown_values(record):
    counts = np.asarray(record.known_counts)
    shares = counts / np.maximum(counts.max(axis=0), 1)
    print("update: missing per mille, areas under 95%, areas under 5%")
    for index in range(0, len(shares), max(1, len(shares) // ROW_COUNT)):
        row = shares[index]
        print(f"{index}:{1000 * (1 - row.mean()):.0f},{(row < 0.95).sum()},{(row < 0.05).sum()}", end=" ")
    print("\nlast update's areas under 95%:", *np.flatnonzero(shares[-1] < 0.95)[:50])
    for sample in record.samples:
        cells = sample.state.buses[sample.state.buses["label"] == Label.UNKNOWN]
        reasons = Counter(Reason(reason).name for reason in cells["reason"].tolist())
        print(f"version {sample.version}: {len(sample.state.rejections)} rejected", dict(reasons.most_common(3)))


if __name__ == "__main__":
    for item in load_records(Path(sys.argv[1]), ("inspector",)):
        print_unknown_values(item.inspector)
