# U513: one old gross error made the demo withhold a gateway's switches

**Found by** an independent, model-run test in a browser: in 31 of 46 samples of `gridtwin demo --buses 500`, over 100 freshly reported switches were unknown.

**Cause.** A replay of the demo's scenario shows the same. A load step near a gateway that shows no step lowers the cost of that gateway's failure to 16, against 25 for the
wrong sensor that the search had blamed for a minute. The failure then replaces that sensor in the best explanation. The dispute tracker dates faults by kind and bus,
so it took the failure for a new fault of 59 sigma, and disputed the gateway, or two, for 13 s at a time.

**Fix.** A gateway's failure that only replaces the wrong sensors of a plausible rival gets their onset. A freeze cannot explain a misfit that precedes the missed change.

| Versions outside the outage with under 1% of the switches unknown | Before | After |
|---|---|---|
| Replay of the demo's seed | 78% | 95% (94.7) |
| Replays of seeds 3, 5 and 6 | 98%, 98%, 100% | The same |
| The demo on a cluster, one run of 53 samples | Not measured again | 92% |

300 unused instances with `frozen_with_noise`, `misscaled` and `reversed` gave the same results with and without the rule.

**A crash beside it.** A replay of `field_small.toml` with substations (seed 15) raised `IndexError`, also on 0.5.0: an adopted dispute has no readings, and neither
had its gateway in the region, so the untyped empty array was kept. Such a dispute now ends.

**Test.** Both tests of `tests/topology/test_disputes.py` fail on 0.5.0.

**Open.** A gross error that is first seen 2 s after the start, without a step, still disputes its gateway for some seconds; that is most of the rest. No list names a disputed gateway.
