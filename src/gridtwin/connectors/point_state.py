"""What `rules` keeps about a link, its points and their groups. A time is of the wall clock by default."""

import numpy as np

MAX_EVENT_AGE_US = 3_000_000
"""An event that took longer may have a successor that is still queued in its device."""

POINT_DTYPE = np.dtype(
    [
        ("scale", "<f8"),
        ("offset", "<f8"),
        ("value", "<f8"),  # With `quality`, of the reading at `reported_us`, which is the point's present one.
        ("reported_us", "<i8"),
        ("newest_value", "<f8"),  # With `newest_quality`, of the sample with the newest device time.
        ("newest_us", "<i8"),
        ("newest_stored_us", "<i8"),  # The time of that sample's reading.
        ("history_end_us", "<i8"),  # Of the last reading that ended the use of an analog value in history.
        ("history_us", "<i8"),  # Of that value.
        ("history_take_count", "<i8"),  # With `history_entry`, where that reading is queued.
        ("typical_change", "<f8"),  # Tracks the median difference of successive events.
        ("event_value", "<f8"),  # With `event_quality`, of the last event. It counts only with `has_event`.
        ("earlier_event_value", "<f8"),  # Of the last event that differed from it.
        ("recurred_us", "<i8"),  # Monotonic. An event has returned to that value.
        ("good_value", "<f8"),  # Of the last sample without a quality flag.
        ("polled_value", "<f8"),  # Of the last such sample that was polled.
        ("polled_us", "<i8"),
        ("poll_ahead_us", "<i8"),  # The arrival of a polled value that no event has had yet, or 0.
        ("continuous_from_us", "<i8"),  # Monotonic. With `changed_us`, the last series without a long interval.
        ("changed_us", "<i8"),  # Monotonic.
        ("confirmed_us", "<i8"),
        ("requested_us", "<i8"),  # Of the last snapshot.
        ("loss_us", "<i8"),  # Events before this time may be missing.
        ("change_count", "<i2"),  # Of its recent events.
        ("recurrence_count", "<i2"),  # Those that have returned to `earlier_event_value`.
        ("unpolled_change_count", "<i4"),  # Since `polled_us`.
        ("history_entry", "<i4"),
        ("unordered_count", "<i4"),  # Events that may be newer than the present value, and are within its noise.
        ("gateway_index", "<i4"),
        ("group_index", "<i4"),
        ("sensor_index", "<u2"),
        ("quality", "u1"),
        ("newest_quality", "u1"),
        ("event_quality", "u1"),
        ("is_breaker", "?"),
        ("is_repeated", "?"),  # By the client.
        ("is_inverted", "?"),
        ("is_discrete", "?"),  # By its last sample.
        ("is_continuous", "?"),
        ("is_interrupted", "?"),  # A loss has followed `changed_us` closely, so the next interval is the link's.
        ("is_delayed", "?"),  # An earlier sample should have had its change, and no change was recent since.
        ("is_polled", "?"),  # A snapshot has contained it.
        ("is_timed_event", "?"),  # The source of its present analog value.
        ("is_event_source", "?"),  # It has had an event.
        ("has_event", "?"),  # Since `requested_us`.
        ("has_snapshot", "?"),  # Since `loss_us`.
    ],
    align=True,
)
GROUP_DTYPE = np.dtype(
    [
        ("max_unchanged_us", "<i8"),
        ("max_stale_us", "<i8"),
        ("changed_us", "<i8"),  # Monotonic.
        ("fresh_us", "<i8"),  # Monotonic. The newest time of a recent sample, or the arrival of a change without one.
        ("untimely_us", "<i8"),  # Monotonic. The arrival of the last event whose time was not recent.
        ("age_window_us", "<i8"),  # Monotonic. The start of the window of `min_age_us`.
        ("min_age_us", "<i8"),  # Of recent and prompt events, on arrival.
        ("previous_min_age_us", "<i8"),
        ("continuous_count", "<i4"),
        ("gateway_index", "<i4"),
        ("station", "<i4"),
        ("is_outstation", "?"),  # The device measures these points itself.
        ("is_clock_fast", "?"),
        ("has_frozen_sibling", "?"),
        ("has_analog", "?"),
        ("has_stale_analog", "?"),  # Since `fresh_us`.
        ("was_frozen", "?"),  # At the last `expire_points`.
    ],
    align=True,
)
LINK_DTYPE = np.dtype(
    [
        ("now_us", "<i8"),  # With `monotonic_us`, the arrival of the samples that are being applied.
        ("monotonic_us", "<i8"),
        ("drained_us", "<i8"),  # The device had no event queued when it sent what arrived at this time.
        ("silent_us", "<i8"),  # The same, or the link has stalled. It only orders prompt events after polls.
        ("compared_us", "<i8"),  # The arrival of the first polled value in the two counts.
        ("matched_count", "<i4"),  # Polled changes that an event had delivered before.
        ("unmatched_count", "<i4"),
        ("coarse_count", "<i4"),  # The values in those two counts that can well match by chance.
        ("missing_count", "<i4"),  # The matches that the last comparison lacked.
        ("missing_us", "<i8"),  # Its `compared_us`.
        ("has_queue", "?"),  # False for a stream of frames.
        ("has_undated_event", "?"),  # Since `drained_us`. It has voided its point.
    ],
    align=True,
)
