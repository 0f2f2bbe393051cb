# E17: an outcome that noise changes was given as the only one

**Found by** earlier comparisons of solver versions. A loss moved from 265 to 92 GW with changes that should not matter. The plainest case:
after the loss of its parallel line, a line carries 99 ± 2% of its rating, and the result was a loss of 0 MW without a range.

**Cause.** Variants ran only for unknown inputs. Published values counted as exact, although a cascade is discontinuous in them.

**Fix.** Every job runs two variants. They move every published flow by 2 sigma, down and up, and the injections by opposite random errors
of one sigma. If a variant has another number of trips or a loss that differs by 5%, the result has `outcome_range` and a warning. Two
variants are a sample: an order of trips that only a third error would change is missed, which remains as E22.

**Rejected or failed.** Random errors alone miss a relay at its threshold half of the time, and injections alone change no flow, because the
base offset absorbs them. Running the variants only near a threshold needs a bound on each flow's sigma after the outage, and would save
nothing on the long cascades that set the p95.

**Test.** tests/whatif/test_noise.py.

**Cost.** Jobs without a relevant unknown input take about three times the CPU time. docs/performance.md has the storm's figure.
