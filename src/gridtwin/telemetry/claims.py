"""The rule by which every reader of the log decides whether a batch's reported interval counts."""

from typing import Any

from gridtwin.jit import compile_inline_kernel
from gridtwin.protocol.batch import MAX_CLAIM_DISTANCE_US, MAX_CLAIM_US


@compile_inline_kernel
def has_valid_claim(header: Any) -> bool:
    """A claim counts only if a scan from each time T in it to T + MAX_CLAIM_US finds its entry.

    A longer one spans a pause or a step of the gateway's clock, since a running gateway sends heartbeats.
    """
    until_us = header["reported_until_us"]
    is_indexed = header["reading_count"] == 0 or abs(until_us - header["base_time_us"]) < MAX_CLAIM_DISTANCE_US
    return bool(until_us != 0 and until_us - header["reported_from_us"] <= MAX_CLAIM_US and is_indexed)
