# Wrong answers beside late and silent gateways

## Problem

Two reports had no known cause. `storm.toml --seed 7301` showed a false flow for 1.2 to 2.3 s in four of four runs. In `starved_gateways.toml`,
where the gateways are 3 s late and skip most flushes, a breaker was `observed` on expired evidence (N208) and false values lasted up to 5.7 s (N210).

Both reproduce in virtual time. For the second, the replay got `--gateway-speed`, which falls behind and skips as the simulator does:

```sh
python -m benchmarks.replay.scenario scenarios/starved_gateways.toml --seed 133 --gateway-speed 0.3 --interval-ms 900 --worker-count 2
```

With versions a second apart, an error of one version is a violation, so this finds errors that the storm's short versions hide.

## Causes

| Symptom | Cause | Fix, and test |
|---|---|---|
| `observed` on expired evidence | A doubt about a closed status outlasts its report, and the labelling took the doubt for a report | Only fresh evidence supports a label; `test_label_rules.py` |
| Seed 7301: -24 ± 1.5 MW for -85 | The guess was the end of the first outage. It was the start of the second, with an unreported trip. The branch is a tie. Its to end's reading was obsolete, so the estimate no longer followed it, but the from end's area publishes both flows and knew only that a reading existed | A tie end's record says whether its gateway is withheld or superseded and its readings obsolete, so the same rules apply across borders; `test_silent_ties.py` |
| A flow of exactly 0 for 91 MW; dead buses behind it | Without statuses, or with a false open one, a search may discount a branch's readings as older than a change and then open it. An exact value has no sigma to cover that | An opening is unconfirmed while all P readings since its report show a flow; `test_exact_values.py` |
| 0 pu for a live bus | Two neighbouring gateways restarted with zeros, and each was the other's witness. That also happens with punctual gateways | Zeros prove no outage of buses into which power still flows; the same file |
| A wrong position for 5.24 s | By reading: a periodic status counts for 5 s before the as-of time, and the version was 1.7 s late and shown for 0.65 s | A worker withholds a position whose evidence would be 5 s old before the next version, but none under 2.5 s; `test_protocol_simulation.py` |

The first attempt at the zeros excluded witnesses whose own zeros were unproven. It changed nothing, since two witnesses prove each other's.

## Results

| | Before | After |
|---|---|---|
| Replay of seed 7301, 16 to 27 s: consecutive versions with the false flow | 15 | 0 |
| Ring with 24 combinations of restarting neighbours: those with a false value | 24 | 0 |
| Starved replays, seeds 132 to 163: those with a violation | 11 | 7 |
| Of those, with an exact zero | 7 | 2 |

"Before" in the last two rows has the first two fixes. The replays use speeds of 0.1 to 0.85 and intervals of 0.6 to 1.3 s.

**Seven replays still fail**, six of them with versions 0.9 s or more apart. Five have a flow or injection 7 to 30 MW off with a narrow sigma, for 1.1 to 1.6 s.
Seed 153 has a flow of 0 for 1.8 s, and seed 161 a dead bus for 1.4 s. They were not traced. Neighbours that restart with zeros still prove an outage if
no meter at the far end of a supplying branch contradicts them.

On a cluster, seeds 11 to 15 of `starved_gateways.toml` ran together three times. **One seed failed each time:** with the first two fixes seed 11 (0 pu for 1.9 s),
with the first four seed 12 (a wrong position for 5.24 s), and with all five seed 11 (cb-2729t, wrong for 5.15 s after 12.6 s). The last comes from
[the evidence age of inferred positions](benchmark-violations.md#n210-the-evidence-age-of-an-inferred-position), which the fifth fix does not concern. No run showed N208.

The rules only withhold. The storm's coverage was 99.8% with them (seeds 7302 and 7303); their cost in the instances was not measured apart.
