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

## Six violations on overloaded servers

A scaled-down `starved_gateways.toml` (seed 77108; 1,200 buses, 180 gateways) broke P5 for two buses' energization and four values of one branch and its bus.
This trace is from the run's record, which has every version's errors but only five whole states. Times are from the start of the warm-up.

The gateways were about 3.2 s late and skipped about a third of their flushes. Each skip is a sequence gap, so 74% of the breakers had the evidence `sequence_gap`
and no usable status. Versions were about 0.65 s apart and arrived 2.0 to 3.2 s after their as-of times.

| Violation | Truth | Wrong versions: as of; received until replaced | State in the samples |
|---|---|---|---|
| Bus 479 energized, 5.7 s | Its only gateway is offline from 11.0 s; trip at 13.76 s | 13.84 to 18.04 s; 15.86 to 21.58 s | At 15.89 s its supplying bus and both breakers are unknown, but it is `inferred` with evidence 4.98 s old. At 18.04 s it and four neighbours, which had been withheld, are `inferred` with an evidence age of 0 |
| Bus 1183 energized, 6.0 s | Trip of 0.54 MW at 17.03 s, acknowledged at 20.32 s | 17.44 to 22.10 s; 20.13 to 26.12 s | Its breakers are inferred closed from readings 1.59 s old at 18.04 s. They are no longer wrong from 18.81 s, but the bus is for six more versions |
| Branch 418: P and Q of 0 at the from end; bus 327's injection 19 MW off; 3.5 s | Open from 2.22 s, closed at 12.14 s | 20.78 to 23.10 s and 24.97 to 26.93 s; the first 23.31 to 26.83 s | At 15.89 and 18.04 s both breakers are unknown, the to end is `observed` at -17.0 MW, and the from end is `inferred` at 0 ± 3.3 MW |

**Energization is not withheld with the positions that it rests on.** Neither dead bus has a sensor of its own. Three gaps in the code apply:

1. `withhold_unconfirmed_values` withholds a bus by its own gateway, and skips a bus without one. That also happens with punctual versions.
2. That rule ends when a gateway goes from `SILENT` to `EXPIRED`, and `find_oldest_ages` gives 0 for a bus with no reading nearby. That fits the return of bus 479's neighbours.
   Why their branches still counted as closed is not known.
3. `withhold_old_positions` and the client's `get_current_breakers` expire breakers only. Energization has an evidence age only if it is `critical`; bus 1183's was not.
   What kept that bus connected after 18.81 s is not known: no sample falls in the period, and two attempts on the ring gave unknown at once.

**The false flow comes from a reclosed branch that is still modelled as open.** This part is inferred from the code, and not reproduced. A gap voided the report of the closing.
Only the to end has meters, and bus 327 has no injection meter. With an open hypothesis, both ends have free flows, and `_bound_open_flow` gives the unmetered end a
pseudo-measurement of 0. The to end's 17 MW then leaves no residual, and the missing flow goes into bus 327's injection. `labels._is_withheld` publishes the 0 as `inferred`
while that end may be closed. The error was there by 15.89 s, and became a false value when the sigma fell to between 0.2 and 0.3. Why the reading did not refute the hypothesis is not known.
Twelve such closings on the ring, without added noise, were all inferred correctly.

A replay of the same seed (`--gateway-speed 0.66 --interval-ms 650 --worker-count 2`) has no violation: no false value, and wrong energization for at most 2.7 s.

### The fixes

**Energization.** Extending `withhold_old_positions` to the existing ages would have caught bus 479 at 15.89 s, but neither its age of 0 nor bus 1183. Replays then showed the likely
cause for bus 1183: positions that an old conclusion infers have an age of exactly 5 s, so the worker hides them on display, while the energization that rests on them stayed.

The last check of an area (`publication/supply_paths.py`) now keeps the energization of a bus without a reading only if published positions or a significant flow connect it to
a bus whose reading is still published. A dead bus may instead be surrounded by published openings. The bus gets the age of the oldest position on its best path, and
expires on display with it. Across a border the check sees the far bus's reading and whether its gateway is withheld, but not the far area's own paths: two buses without
readings on either side of a closed tie still support each other.

| Option | Result |
|---|---|
| Withhold every inferred power of such a bus too | Coverage fell from over 95% to 94.2% beside a distrusted gateway (`test_alignment.py`). A live bus's powers already cover an opening, so only a dead bus loses them |
| Let any idle meter show an opening | A silent gateway's last zero kept a restored bus dead. The meter's own bus must be published |
| Give the path the age of its reading too | Not built: under slow scans every such bus would vanish briefly in each scan |

In six replays of the scaled-down scenario, the share of unknown energizations rose by 0.2 to 0.5 points, from about 11%, and the longest wrong one fell in one (2.9 to 2.2 s).
Those replays never had the violation, and seed 4's false voltage for 1.2 s remains.

**The false flow** reproduced once two conditions were added to the ring: charging too small to locate the opening, and searches that do not finish. Both ends then have free
flows, the meter leaves no residual, and only the search that the step had requested would have noticed. An opening now becomes unconfirmed when a free end's meter shows a flow,
by the rule that already applied to discounted readings, and that requests a search. Five of six cases in `test_supply_paths.py` had a false flow 8 s after the closing; none has now.

## What remains of N210

Twelve replays of `starved_gateways.toml`, with speeds of 0.1 to 0.85 and versions 0.9 to 1.3 s apart, had two failures. Seed 135 has false flows at an unmetered bus in one version. Seed 141 has a wrong position for 5.45 s,
as it had before [the changes for coverage](needless-withholding.md); the replay lacks the workers' expiry of positions on display. Of 48 replays of a sixth of that grid, three have a false value, each in one version:

| Seed | False value | State in that version |
|---|---|---|
| 4 | A flow of exactly 0 for 46 MW | A gap has voided both statuses. The search blames a gateway, the branch's meter is discarded although it reads 47 MW, and the branch is concluded open. |
| 33 | A flow of exactly 0 for 23 MW | The branch's gateway has just expired, and one search concludes that it is open |
| 34 | An injection 20 MW off | It follows a wrong reading, which the next search discards |

The next conclusion withholds each, but 1.1 s later. `tests/estimation/test_slow_versions.py` has the three, which [now hold](bugs/N210-late-searches.md).

Two ideas were not tried. When all gateways are equally late, each is "late", and a missed step makes its failure as cheap as an evident one; lateness could be relative to the region's newest gateway.
And an opening that no status and no own meter shows could wait for a second search.

## Five seeds on overloaded cores

**The scenario does not pass with five seeds.** In a model-run test, `starved_gateways.toml` ran on four cores that other clusters and tests shared, at a load average of 110 to 127 on 32 cores. Every violation is of P5.

| Seed | Violations | Coverage | Longest false value |
|---|---|---|---|
| 11 | 10 | 88.2% | none |
| 12 | 6 | 94.4% | 2.3 s: 1.024 pu at a dead bus |
| 13 | 21 | 87.1% | 5.8 s: -248 MW for -39, with a sigma of 33 |
| 14 | 11 | 89.5% | 6.7 s |
| 15 | 2 | 74.2% | 3.0 s: 31.5 MW for 18.3, with a sigma of 1.8 |

Seeds 11 to 14 also have sampled versions with inferred values that the reference does not determine: voltages, angles, and flows, some of them 0 behind an open breaker. Those were not traced and have no test yet.

The same five seeds then ran once each on four cores of a nearly idle machine. The gateways were as late, and the scenario still does not pass:

| Seed | 11 | 12 | 13 | 14 | 15 |
|---|---|---|---|---|---|
| Violations | 2, an inferred angle that the readings do not determine | 0 | 0 | 0 | 0 |
| Coverage, % | 91.5 | 95.5 | 96.6 | 93.4 | 95.2 |
| At `e70ebad`, before [the extended lag](very-late-gateways.md): violations; coverage, % | | | 10; 87.2 | 0; 87.3 | |

So the long false values need starved servers too. The two pairs show no regression, but the old code was not measured on overloaded cores.
