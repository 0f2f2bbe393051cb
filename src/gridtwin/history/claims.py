"""The intervals of event time in which a gateway has reported every change of its on-change breakers."""

import numpy as np

from gridtwin.arrays import ByteArray, IndexArray, Int64Array, RecordArray
from gridtwin.history.summary_kernels import CLAIM_DTYPE
from gridtwin.jit import compile_kernel
from gridtwin.protocol.batch import HEADER_DTYPE, HEADER_SIZE
from gridtwin.telemetry.claims import has_valid_claim


@compile_kernel
def extract_claims(payload: ByteArray) -> RecordArray:
    """Return the reported interval of each batch of a log entry that has a valid one."""
    claims = np.empty(len(payload) // HEADER_SIZE, CLAIM_DTYPE)
    count = offset = 0
    while offset < len(payload):
        header = payload[offset : offset + HEADER_SIZE].view(HEADER_DTYPE)[0]
        offset += header["size"]
        if has_valid_claim(header):
            claim = claims[count]
            claim["reported_from_us"], claim["reported_until_us"] = (
                header["reported_from_us"],
                header["reported_until_us"],
            )
            claim["gateway_index"] = header["gateway_index"]
            count += 1
    return claims[:count].copy()


def merge_claims(claims: RecordArray) -> RecordArray:
    """Return disjoint claims, sorted by gateway and time."""
    return _merge_sorted_claims(claims[np.lexsort((claims["reported_from_us"], claims["gateway_index"]))])


@compile_kernel
def _merge_sorted_claims(claims: RecordArray) -> RecordArray:
    count = 0
    for claim in claims:
        last = claims[max(count - 1, 0)]
        if (
            count
            and last["gateway_index"] == claim["gateway_index"]
            and claim["reported_from_us"] <= last["reported_until_us"]
        ):
            last["reported_until_us"] = max(last["reported_until_us"], claim["reported_until_us"])
        else:
            claims[count] = claim
            count += 1
    return claims[:count].copy()


def find_confirmed_times(claims: RecordArray, gateway_index: IndexArray, report_time_us: Int64Array) -> Int64Array:
    """Return the time up to which each report's gateway went on to report without a gap. `claims` are merged."""
    if not len(claims):
        return report_time_us
    gateways = np.concatenate([claims["gateway_index"], gateway_index])
    order = np.lexsort((np.concatenate([claims["reported_from_us"], report_time_us]), gateways))
    preceding = np.empty_like(order)
    preceding[order] = np.maximum.accumulate(np.where(order < len(claims), order, -1))
    rows = preceding[len(claims) :]
    is_covered = (rows >= 0) & (claims["gateway_index"][rows] == gateway_index)
    return np.maximum(report_time_us, np.where(is_covered, claims["reported_until_us"][rows], 0))
