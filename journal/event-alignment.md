# Readings of mixed ages: events instead of profiles

## Problem

Of 900 development instances, the timings `scan`, `mixed` and `slow_flush` had 25 of the 29 false values over 1 s and 89 of the
110 coverage misses. A change of the grid added independent variances to older readings, by a profile that fell with the hop count.
In the failing instances nearly every conclusion contained that change all the time. Its wide variances then made statuses
doubtful, flows too weak to publish and taps unchecked, and they hid faults. Where the flow really went was not in the profile.

## Decision

Before a search, the steps of the region's sensors are fitted by physical events, and each reading from before an event is advanced
by the event's effect. The search then sees one time. Only differences between a sensor's successive readings enter the fit, so a
bias, a wrong parameter or a stuck status cannot distort it, and no verdict or previous estimate does, except as operating point.

- **Sensitivities** are the linearized AC power flow of the region, 200 buses around it, and one node for each part of the rest.
  Grounding the outgoing branches instead would let a radial feeder supply power. By the compensation theorem one set of injection
  columns serves loads, generators, shunts, taps, trips and reclosings, whether or not the statuses are right.
- **Evidence** is each step with its interval, and each absence of a step where a sensor would have shown one. Misfits have Student
  tails, so that another event or a faulty sensor costs a bounded amount.
- **An event is a mixture** over its location, its time, and being a fault instead. Old readings move by the mean and gain the
  variance. While a fault is plausible and old readings would decide, the stepped readings gain variance too, so both are covered.
- **An opening and its reclosing are one event.** A 4 s scan often steps over both, and its silence had refuted each. That took one
  restoration from a coverage of 0.20 to 0.996.
- It runs only where a point list declares scans or slow flushes, because a region's sensitivities take about 10 ms to build.
  The profile remains for other systems' late gateways, for de-energized parts, and as a costed hypothesis for unexplained steps.

Advanced readings keep a median of 8% of their error for P after a trip, 15% for Q and 12% for voltages; after a generator trip,
which is less linear, 8%, 25% and 21%.

## What each change gained

`python -m benchmarks.replay.instances --timings scan,mixed,slow_flush,mixed,scan --first-seed 3000`. Other parts of the estimator changed
between the groups of rows, so only rows of one group compare. Differences of two or three instances are within chance.

| Variant | Instances | False value over 1 s | Coverage misses | Mean coverage |
|---|---|---|---|---|
| Profiles | 120 | 6 | 26 | 0.977 |
| Events; profiles for unexplained steps and in the wider hypotheses | 120 | 3 | 20 | 0.980 |
| | | | | |
| The same | 200 | 7 | 28 | 0.982 |
| The wider hypotheses scale the events' variances instead | 200 | 8 | 23 | 0.986 |
| | | | | |
| Also events kept between fits, and profiles of the steps' remainders | 200 | 4 | 23 | 0.985 |
| Also no profile of unexplained steps in every explanation | 200 | 4 | 22 | 0.987 |

In `field_small` the profile of unexplained steps had discounted 12 to 16% of all readings, and only one in nine of those was wrong.
Dropping it raised the coverage from 0.949 to 0.956.

**Events alone were less safe than the profiles.** That only showed on a harder set: `--timings scan,mixed --sensor-densities 5 --faults
none,trip,generator_trip,tap_step,capacitor_step,island,stuck_both_ends,short_outage --first-seed 7000 --count 200`. With few sensors an
event is often fitted to the far effects of a larger one, and the profiles' waste had covered that.

| Variant | False value over 1 s | Coverage misses |
|---|---|---|
| Profiles | 5 | 34 |
| Events | 12 | 9 |
| Also a relative error of 1 / (number of steps), half a shift for a reading at the event's time, and doubted statuses for a line's event | 10 | 9 |
| Also a new island's readings discounted, since its generators may have tripped | 7 | 10 |
| Also the full profile of unexplained steps | 7 | 10 |
| Also a profile of 15% of every explained step | 4 | 13 |

The result has 15% of every step in all explanations. On seeds that were not used for it:

| 200 instances | False value over 1 s | Wrong breaker | Wrong past state | Coverage misses | Mean coverage | Median error ratio |
|---|---|---|---|---|---|---|
| All faults, the three slow timings, seeds from 9000: profiles | 5 | 2 | 2 | 40 | 0.964 | 1.07 |
| The same: events | 3 | 1 | 1 | 21 | 0.987 | 1.02 |
| The harder set, seeds from 8000: events | 3 | 1 | 0 | 13 | 0.990 | 1.03 |

The first 20 s of `field_small`, seed 3, went from a coverage of 0.940 to 0.967, and from 4.9e-5 false values to 3.3e-5, for 17% more CPU in searches.
Two results were worse. `field_radial`, seed 3, gained coverage (0.956 to 0.969), but its one long false value, a dead bus behind a scan, lasted 2.0 s instead of 1.5.
And of 114 instances with all timings (seeds from 10000), two had a false value and none with profiles, while coverage misses fell from 13 to 9.
A step that no kept event predicts requests a search, although it may leave no residual. Without that request the harder set had 6
instances with a false value instead of 4, and `field_small` 5.5e-5.

**Prompt readings keep their weight.** For 0.4 s after a step, every explanation had discounted the prompt readings around it, whose
reports might be on their way. On clean data (`normal` at a fifth of its size) that gave a worst error ratio of 2.41; without it, 1.03.
114 instances with prompt, spread and deadband timings had the same failures either way.

## What failed

- **Capping each gateway's evidence at the cost of its fault** was not enough. A gateway whose flows all halved passed as three events
  with probabilities over 0.98, and the result was 343 MW off. Each event explained a few steps and ignored the others. Now the steps
  that an event leaves open in its main witness count against it.
- **Covering a rival location at six sigmas.** A tap before a generator looks like a new setpoint, except at one old voltage reading.
  That voltage was then false for 1.4 s. Rivals are covered at three sigmas, as elsewhere.
- **A fixed relative error.** A large event outside a region passed as the opening of a line inside it, because any loop flow looks like
  one, and moved readings by 30 MW the wrong way. An event's error now follows its own misfit. In `field_small` that took the fits with a
  harmful shift from 46 to 8, and the share of false values from 1.4e-4 to 5.9e-5.
- **Fitting a step's remainder only at the time of the event that explains most of it** changed nothing.
- **A generator's output as the prior size of its event** was meant to find a trip sooner. It gained nothing there, and on instances
  without a trip it raised the share of advanced readings that were beyond three sigmas from 4% to 18%.
- **Fitting every event again in every search** took two thirds of the searches' CPU in `field_small`. Keeping an event until its
  gain changed hardly helped, because some new step always concerned it. Its checks are now spaced by its age.
- **Dropping the steps older than the oldest reading** removed the witnesses of an event's time, and events moved into the present.
- **Starting a fused reading's step at its newest previous reading** gave intervals of 0.1 s that missed the event. Redundant scanned
  sensors report one by one, so the interval starts at the oldest.

## What remains

- An event that no sensor has shown yet is unknown. Behind a 10 s scan it can make a value false after 5 s.
- Events are fitted one after the other. A large one outside the region, or two generator trips at once, become several small ones,
  and 6 to 10% of the advanced readings were beyond three of their sigmas before the errors followed the misfit. A joint fit, and candidates in the surroundings, are untried.
- The reference may use a failed gateway's last good scans, and we discard them. That is about a third of the remaining coverage misses.
  That is probably why a frozen gateway with noise stays unblamed in seed 10038, with a false value for 3.3 s.
- Slow instances have 86% of their values within one sigma, as before: sigmas there are too wide.
- An operation is linear only while both sides stay energized. Readings in a part that is cut off or returns are discounted, not advanced.

## Explained steps still count against a silent gateway

At first only steps that no event explained marked a gateway as having missed a change. But a frozen gateway misses real events, which are
exactly those that the fit explains. Counting all steps took 260 fresh instances of slow timings (seeds from 14,000; frozen gateways, outages,
trips, islands and taps) from 15 to 8 with a false value over 1 s, from 5 to 4 with a wrong breaker, and from 36 to 40 coverage misses.
