"""Repeats a backup. A run that fails is continued soon, since each copies only what is new."""

import time
from collections.abc import Callable
from typing import NoReturn

from gridtwin.errors import GridtwinError

FIRST_RETRY_DELAY_S = 5.0


def run_periodically(run_backup: Callable[[int], int], interval_s: float, report: Callable[[str], None]) -> NoReturn:
    """`run_backup` returns the number of its snapshot, and gets that of the last run that has succeeded, or 0."""
    retry_delay_s, number = FIRST_RETRY_DELAY_S, 0
    while True:
        start_s = time.monotonic()
        try:
            number = run_backup(number)
        except (GridtwinError, OSError) as error:
            delay_s, retry_delay_s = min(retry_delay_s, interval_s), min(2 * retry_delay_s, interval_s)
            report(f"error: {error}; the next attempt is in {delay_s:g} s")
        else:
            delay_s, retry_delay_s = max(start_s + interval_s - time.monotonic(), 0.0), FIRST_RETRY_DELAY_S
        time.sleep(delay_s)
