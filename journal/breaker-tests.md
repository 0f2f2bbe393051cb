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

## Not solved

A trip wholly inside a region that has been silent for under 5 s shows only if it disturbs fresh readings at the region's
border. Until the old readings expire, they are published as observed. One bus shown at 1 per unit after it lost its supply
is enough for an error ratio of 25 to 42 in the storm. Withholding the whole region would cost 1.9% of coverage in those
seconds, so only its voltages are withheld, from 1 s of silence on. Wrong flows remain, and so does the first second.

Declaring an island without a source de-energized when its voltage readings preceded a nearby switching event was wrong: behind
a false `open`, live buses were shown at 0 for 20 s. Such an island is now unknown.
