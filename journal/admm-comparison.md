# Boundary exchange: merge tree against pairwise consensus (ADMM)

The textbook way for areas to agree is pairwise consensus. Prototypes at 38,199 buses needed 396 to over 3,000 rounds
per Gauss-Newton step, against one sweep of the merge tree, and with one frozen area they reported convergence at errors
of 8 to 483 sigma. Those ran in one process on clean data. To compare on a cluster, `estimation.scheme = "admm"` puts
consensus behind the same `BoundarySolver` interface and the same sockets. **The merge tree stays the default.**

## What had to be added to the textbook

- **Sigmas.** Consensus yields none, and labels and residual tests need them. Each area solves its own and its direct
  neighbours' condensed models exactly. That covariance is an upper bound, and that null space contains the true one, so
  a value that only distant readings determine is unknown. Belief propagation was not built, because around loops it
  counts readings twice and bounds nothing.
- **A stopping test that implies P11.** Copies must agree within 2e-8, which is 2e-4 per unit of power across a tie of
  1e-4 per unit, and move by under 3e-4 sigma per iteration. All workers confirm it every 10 iterations.
- **Failure.** A small local mismatch bounds no error, so after 4,000 iterations without agreement every analog value of
  the version is unknown, not only those near the mismatch.
- **A frozen area** cannot occur: messages belong to one attempt, and warm starts are only starts. Both ends of a link
  symmetrize theirs, so areas can move between workers.

## Penalty

Message rounds of three warm attempts at 4,000 buses and 32 areas. The penalty is a ratio times the inverse of the sum of
both areas' covariances.

| Ratio | 0.003 to 0.1 | 0.3 | 1 | 2 | 3 | 4 | 8 | 16 |
|---|---|---|---|---|---|---|---|---|
| Rounds | Over 8,000 when cold | 2,391 to over 4,000 | 675 to 1,379 | 334 to 609 | 334 to 466 | 433 to 565 | 664 to 928 | 719 to 1,060 |

Wrong guess: the prototype's best ratio, 0.1 or less, does not carry over. Without angle sensors nothing converged in
8,000 iterations at first, because a neighbourhood knows nothing about its own rotation and so gave it no penalty. A
floor of 1e6 on the information behind the penalty fixed that (about 1,020 rounds); 1e4 and 1e5 did not.

## One process, clean data

`experiments/compare_boundary_solvers.py`, three workers. A message round is one distinct tag.

| | Merge tree, 4,000 buses | ADMM | Merge tree, 38,000 buses | ADMM |
|---|---|---|---|---|
| Message rounds, warm | 8 | 367 to 477 | 12 | 807 to 1,038 |
| Message rounds, cold | 33 | 896 | 23 | 1,085 |
| MB sent, warm | 0.3 | 1.9 to 2.2 | 3.3 | 15 to 18 |
| CPU seconds, warm | 0.03 | 0.26 to 0.31 | 0.24 to 0.31 | 2.7 to 2.9 |
| Difference from the merge tree in sigmas, p99 / max | | 0.000 / 0.003 | | 0.005 / 0.39 |
| Sigma over the exact one, p50 / p90 / max | | 1.001 / 1.9 / 3.3 | | 1.001 / 2.5 / 8.6 |

Both publish the same number of values. Without angle sensors ADMM publishes 34,331 of 37,576.

## On a cluster

4,000 buses, 32 areas, three workers, TLS on loopback, 200,000 readings/s with load steps and breaker operations, 20 s per
run, the schemes alternating. The shared machine was overloaded at times; in runs marked * even the gateways fell behind
their schedule. No run had a promise violation.

| Three runs each | Merge tree | ADMM |
|---|---|---|
| Versions | 341, 394, 393 | 2, 20, 16 |
| Freshness p50, ms | 212, 145, 150 | 14,796, 3,462, 2,169 |
| Freshness p99, ms | 369, 208, 248 | Never shown, never shown, 4,712 |
| Coverage | 1, 1, 1 | 0.5, 0.2, 0.6 |
| Error ratio of the published values | 1.02, 1.03, 1.01 | 1.29, 1.02, 1.03 |
| Within 3 sigma | 0.995, 0.994, 0.997 | 0.901, 0.998, 0.986 |
| **One worker paused for 10 s** | | |
| Longest gap between covering versions, ms | 1,505*, 390, 1,149* | 3,634, 20,000*, 4,974 |
| Freshness p99, ms | 1,674*, 216, 1,625* | 4,483, never shown*, 5,310 |
| Error ratio | 1.59*, 1.00, 0.92* | 1.17, no values*, 1.10 |

ADMM's coverage comes in fifths because whole sampled versions are unknown, as when the iteration limit is reached. Its
attempts also outlast the sequencer's deadline, which abandoned 6 to 13 per run. It does not drift beside a paused worker;
it is just as slow with or without one. A round trip of 3 to 10 ms between real machines would add 1 to 10 s per step.

An earlier series, on an older estimator, gave ADMM 8 to 21 versions and a coverage of 0.6 to 1. In four of its six merge
tree runs coverage fell below 0.07 for the whole run, with a fifth of the good sensors rejected in the one examined. That
did not recur in the series above.
