# Why versions became emptier on a slow host

## Problem

On a host that withheld CPU, the storm's coverage fell to 80 to 83% (E28), and with TLS to 74%. In all of those runs the simulator was saturated: its gateways were about 3.2 s late, and skipped flushes.
[An earlier entry](overload-feedback.md) had blamed the skipped flushes, overdue searches and the frames' timeout.

Each disturbance was applied by itself for 25 s, to a storm with 2,400 buses, two shards and two workers, with the reason of every unknown flow recorded in each version. Single runs of seed 1:

| Disturbance | Unknown flows, mean of the versions | Cause |
|---|---|---|
| Every log node's writes stall for 2.5 s in each 8 s | 0.08% | |
| Every process is stopped at random, for 150 ms on average and 40% of the time | 0.5% | One version lacked a shard's frames. There were 11 quarantines and 5 terms. |
| **The gateways send at 50 to 80% of their speed, and skip beyond 3 s** | **9.5%**, and up to 36% | `no_evidence` |
| The same, with a limit of 3.5 s on the lag instead of 1.6 s | 0.5% | |

So neither stalls nor skipped flushes empty the versions. **The limit on the lag did.** The as-of time ran 1.6 s ahead of every gateway, and a gateway that trails it by over 1.1 s counts as silent.
Both runs had the same freshness, 3.3 s: the later as-of time showed nothing newer.

## Why the limit cannot simply be raised

A wrong position may show for 5 s. That is divided into 2 s of flush interval, 1 s until a gateway is silent, 1.6 s of lag, and the delivery. The time in which a search refutes a stuck status adds to the lag in the same way.

| Option | Verdict |
|---|---|
| A higher limit, with the existing rule for positions whose evidence would expire on display | A stuck status has fresh evidence, and would show for its search's time plus 3.7 s. An observed energization has no age. |
| A higher limit if no gateway flushes slowly | The same fault, and real fleets have slow gateways |
| A higher limit whenever the watermark asks for it, without positions | 4% of late gateways would take every position from the other 96% |
| **A higher limit, without positions, while three quarters of the gateways are over 2.6 s late** | Chosen. With frequent versions, their positions were already withheld at that delay. With slow versions it costs positions; see the results. |

Such a version has no position except crew reports, no energization, and no voltage of 0. Its other values hold at its as-of time, which is all that their labels claim. The limit of 3.5 s leaves 1.5 s before a version is stale.

The extension ends when the share falls below three quarters at a delay of 2.1 s, so that a delay near 2.6 s does not toggle it. It is held for up to 5 s while most of those gateways are not heard at all. In the first
trace of a stall, the watermark had nobody to await and jumped to the present, and the lag regrows only as fast as time passes.

## Results

| | Unknown flows, mean | Coverage | Longest time below the coverage target, s | Error ratio | Within 3 sigma |
|---|---|---|---|---|---|
| Slow gateways: before | 9.5% | 95.2% | 18.3 | 8.3 | 99.0% |
| after | 2.1% | 97.9% | 1.7 | 3.8 | 99.8% |
| Also both other disturbances, with stops of 100 ms: before | 5.2% | 95.3% | 18.1 | 8.8 | 98.9% |
| after | 1.2% | 98.8% | 8.1 | 6.3 | 99.6% |
| `starved_gateways.toml`, seed 11, with 1,200 buses and versions 0.6 s apart: before | | 84.0% | 9.6 | 380 | |
| after | | 93.5% | 5.1 | 27 | |

**The price shows in the last pair.** Of 368 steps, 189 never showed instead of 57, because no operation of a breaker does during the extension. Before, many were shown about 4 s late, with a wrong position for up to
4.0 s and a wrong energization for 2.5; now those times are 2.9 s and 0. [Earlier runs](late-gateways.md) of that scenario had exceeded the 5 s. Other changes to the estimator also lie between the two runs.

No run had a violation. The rest is the transition: values are withheld from a delay of 2.7 s until the as-of time, which cannot go back, has waited for the gateways.
Between 1.6 and 2.6 s, and while fewer gateways are late, versions still mix moments and withhold what newer readings supersede.

[A replay](needless-withholding.md#late-gateways-e28) with versions 0.7 s apart lost under 1% to equal lateness. Probably that is because an undeclared flush interval is measured between attempts,
so that slow versions raise the age at which a gateway is silent. Neither was repeated at full size.

## An independent test

A model-run test used a cluster with ACTIVSg200 and 12 gateways, all 2.5, 2.65 and then 3.2 s late. At each delay a line was switched while both of its statuses stuck, and 1 s later the leading sequencer or a log node was killed.
No sample had a wrong position, a false flow or a stale version, and flows stayed known. The extension already began at a nominal 2.5 s, to which the flush interval of 0.1 s and busy cores add. Positions returned once the delay ended.
With punctual gateways, an operation 0 and 0.15 s after its gateway returned from an outage of 7 s showed after 0.26 and 0.23 s.

With the previous scheduler, five of the nine cases of `test_very_late_gateways.py` fail. The others test what must not change, and the new withholding function.
