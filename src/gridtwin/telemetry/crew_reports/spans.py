"""Sets of event times, as ascending lists of disjoint, inclusive ranges."""

from collections.abc import Iterable

Span = tuple[int, int]

MAX_SPAN_COUNT = 16


def merge_spans(spans: Iterable[Span]) -> list[Span]:
    """Return the union. Beyond MAX_SPAN_COUNT the closest spans are joined, so the result can only be too large."""
    merged: list[Span] = []
    for first_us, last_us in sorted(spans):
        if merged and first_us <= merged[-1][1] + 1:
            merged[-1] = merged[-1][0], max(merged[-1][1], last_us)
        else:
            merged.append((first_us, last_us))
    while len(merged) > MAX_SPAN_COUNT:
        _, index = min((merged[index + 1][0] - merged[index][1], index) for index in range(len(merged) - 1))
        merged[index : index + 2] = [(merged[index][0], merged[index + 1][1])]
    return merged


def clip_spans(spans: Iterable[Span], min_us: int, max_us: int) -> list[Span]:
    clipped = ((max(first_us, min_us), min(last_us, max_us)) for first_us, last_us in spans)
    return [span for span in clipped if span[0] <= span[1]]


def subtract_spans(spans: list[Span], removed: Iterable[Span]) -> list[Span]:
    for first_us, last_us in removed:
        if spans:
            spans = clip_spans(spans, spans[0][0], first_us - 1) + clip_spans(spans, last_us + 1, spans[-1][1])
    return spans
