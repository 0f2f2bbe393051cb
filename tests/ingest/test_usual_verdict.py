import random

from gridtwin.client.gateway_clock_verdicts import Boot, ClockSample, ClockSpan, ClockStamp, judge_spans, judge_stamp


def test_the_shortcut_for_the_usual_batch_gives_the_verdict_of_the_general_case():
    generator, good_count = random.Random(1), 0

    def draw_us(low_s, high_s):
        """Multiples of 0.5 s and their neighbours, so that each limit is met exactly."""
        return generator.randint(2 * low_s, 2 * high_s) * 500_000 + generator.randint(-1, 1)

    for _ in range(30_000):
        samples = []
        for start_s in (2, 10)[: generator.randint(1, 2)]:
            requested_us, min_offset_us = draw_us(start_s, start_s + 1), 10**9 + draw_us(-1, 1)
            width_us = abs(draw_us(0, 1))
            samples.append(ClockSample(requested_us, requested_us + width_us, min_offset_us, min_offset_us + width_us))
        boot = Boot(generator.random() < 0.5, tuple(samples), generator.choice([None, 0, draw_us(12, 16), 10**8]))
        offset_us, monotonic_us = 10**9 + draw_us(-1, 1), draw_us(9, 16)
        from_us = monotonic_us + offset_us + draw_us(-2, 1)
        span = ClockSpan(from_us, from_us + abs(draw_us(0, 3)), offset_us)
        stamp = ClockStamp(0, monotonic_us, monotonic_us + offset_us + draw_us(-1, 1), (span,))
        verdict = judge_stamp(boot, stamp)
        assert verdict == judge_spans(boot, stamp)
        good_count += not verdict.is_undecided and not verdict.flagged_ranges
    assert good_count > 3000
