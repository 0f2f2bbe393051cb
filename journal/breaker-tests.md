# Breakers

## Problem

Given an open line that was modelled closed, three open estimators returned normally, with up to 635 MW on that line. One
deleted 8 good sensors and reported 512 MW.

## Options

Prototype, 300 lines; values wrong by over 6 sigma per open line, with fresh flow readings: trusting the status 142,
rejecting readings 10.3, free flows and a hypothesis test before any rejection 0. The last was chosen.

A free branch has independent flow variables at its two ends. Coupling them through the branch equation would say slightly
more, but would make them shared variables on ties. Instead, each end has an unweighted *link* row, the voltage mismatch if
the branch were closed. Its variance and null-space probe come with all others, so the test costs nothing more. The same row,
with a large weight, models couplers and very short branches, which therefore need no merging of buses.

Every test yields a set of the four hypotheses. Sets from both areas of a tie intersect, so both reach the same decision.

## What failed

- **Searching near the largest residuals** missed 5 to 13% of open lines in the prototype. Freeing every branch without flow
  whenever residuals were large was the next attempt; in the live replay it restarted the whole grid's solve in most versions
  after a load change. Now a branch is freed when its flow *drops* to zero, before the sweep and without an extra round. Only
  a flat start searches. Bridges are never freed: nothing can test them.
- **Two idle branches in series**, as on both sides of a tap, hide each other: with both free, neither test has power. They
  went back to their reports, and the residuals were blamed on a gateway, with errors of 900 sigma. They are now on
  probation, and become unknown if large residuals return.
- **The hypothesis that contradicts the fewest reports** showed one end of a tripped line as observed closed. Once a
  branch's reports are refuted, none of them breaks a tie.
- **A voltage mismatch refuted a line that carried 52 MW**, under 2% parameter errors. It no longer can where reports and
  flows both say closed.
- **Free flows broke P11.** They are estimated independently of the voltages, so they differ from the branch equation by
  their noise, up to 0.46 per unit at start-up. A tie that may be closed but is modelled free now publishes no flows.
- **A silent gateway vouched for a line whose far end had just opened**, which gave a charging flow that never existed.
  Its report is now void from the far end's operation on.

## Faults that a starved cluster showed

These wrong answers had been seen while the cluster was starved of CPU. `experiments/replay_estimator.py` reproduced
each in about a minute, in virtual time, with chosen version intervals, gaps, cancellations and gateway lateness.

**A wrong position for 15 s** (`bad_telemetry.toml`, seed 3) had nothing to do with starvation, which was the first guess. A
breaker falsely reported `open` on a line with 2 Mvar, 17 sensor sigmas. A reported branch was tested only once a residual was
large enough for *rejection*, and that tolerance grows with the reading's age and with the area's misfit. Now a flow reading
at a branch that is reported open starts the test directly, at 5.5 sigmas of the fused value. That ended this breaker's 11 s
in the replay; another went from 3.9 to 1.9 s, the wait for a reading after the report. The first version of this test allowed
for the line's charging in P as well as in Q, and missed a flow of 0.9 MW for 18 s on seed 102.

**Ties whose ends disagreed** needed a late gateway, not a version gap. 16 replays of a 2,000-bus grid with four breaker
operations per second gave 37 violations of P11, with the earlier change for this fault in place, and two causes:

- One end reported `open` and was modelled with zero flow. The other end's gateway was late, so its report was void and its
  flow free. That flow, from readings before the trip, refuted the `open`: the tie was published as closed, with 0 MW at one end
  and 30 MW at the other. An end whose gateway has been silent since before the far end operated now gives no evidence. Also,
  a branch whose published position differs from the modelled one publishes no flows.
- At a de-energized bus with an unreported tie breaker, the neighbour published the raw flow reading, beside an injection of
  exactly 0. The area now sends the flow that it would publish itself.

The same 16 replays then had no violation. Since there may be a third cause, the area that publishes a tie now also evaluates
P11 itself, on its final values and the neighbour's, and withholds a tie that fails (`estimation/agreement.py`).

**4.4 to 4.9 s of wrong position without starvation** is a trip just after a region falls silent. The last report counted for
5 s, and the version that ends it is displayed 0.3 s later, or seconds later on a slow cluster. So the limit could be missed at
any speed. Live versions now withhold a silent gateway's positions after 2 s, which took one such trip in the storm from 3.9 to
0.8 s. Positions do not count for coverage. If versions are seconds old, the clients end the display themselves, when the
evidence is 5 s old.

**A power that was never true** appeared when a third of the gateways were silent for 0.6 s and a breaker closed among them: an
unmeasured injection was the sum of old and new flows, and nothing contradicted it. A step near a silent gateway now withholds the
inferred powers around it. In 90 such operations on 1,000 buses, values over 10 sigmas from both the old and the new truth fell from 21
to 3, and coverage from 99.0 to 97.4%.

## False openings, on ten seeds

`bad_telemetry.toml` was replayed at a quarter of its size with the same 40 wrong statuses and 10 faulty gateways.

- **A false `open` discards its own refutation.** Flow readings from before an operation are discounted, and a false report
  brings no new ones for up to 2 s. Where the injections are unmeasured, they absorbed the flow: errors of 27 to 175 MW on 6 of
  9 seeds, for up to 1 s. Calling the breaker unknown until then would delay every real trip at sensors that are merely polled. So the position
  stands, but the branch gets free flows, which are withheld.
- **A gateway with all statuses inverted** had its correct analog readings quarantined instead, and three live buses were shown at 0 for
  20 s. Free flows removed that conflict. Also, a quarantined voltage reading now keeps its bus from being shown as de-energized.
- **Both ends of a coupler inverted while one was open** is the same to every sensor, and was shown for 5.5 s. A gateway with 40% of
  its reports refuted now loses the others too.

The longest wrong position that a reading contradicts was then 1.9 s. Breaker steps still wait for seconds at a gateway that has
lost a report, because the gap voids all its positions until it repeats them.

## Not solved

A trip wholly inside a region that has been silent for under 5 s shows only if it disturbs fresh readings at the region's
border. Until the old readings expire, they are published as observed. One bus shown at 1 per unit after it lost its supply
is enough for an error ratio of 25 to 42 in the storm. Withholding the whole region would cost 1.9% of coverage in those
seconds, so its voltages are withheld from 1 s of silence on, and its positions from 2 s. Wrong flows remain, and so does the first second.

Declaring an island without a source de-energized when its voltage readings preceded a nearby switching event was wrong: behind
a false `open`, live buses were shown at 0 for 20 s. Such an island is now unknown.
