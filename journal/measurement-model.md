# One measurement model and one gateway status

## Problem

Frames and the estimator assumed our simulator's timing: every sensor every 2 s, and every gateway every 100 ms. Analog sensors on
a deadband left 64 to 91% of the values unknown. With flushes every 2 s, half of the voltages were unknown and changed label every
second. "Silent" meant 20 ms, 250 ms, 1 to 3 s, 4 s or 5 s, according to the module. Noise of 12 sigma was capped at about 5.

## Where each fact lives

A frame is a function of each sensor's newest reading, because history thins the log to exactly that. A sensor's previous reading
in the table would have doubled the slots of the hot path, and changed three thinning kernels and the compacted selection. So a frame
carries only what the newest readings show (exact zeros, the reporting mode, a 16-bit hash of the values, in two bytes that were padding).
Steps and repeats come from comparing successive frames in the estimator.

| Sensor | Age counts from | Variance |
|---|---|---|
| Periodic | Its reading; limit 5 s | sigma^2 |
| Scanned | Its reading; limit the period plus 3 s (a 2 s flush, and 1 s for link and clocks) | sigma^2 |
| On change | The time up to which its gateway has reported without a gap | sigma^2 + deadband^2 / 3 |

The table had dropped analog readings older than 5 s on arrival. For an on-change sensor that is wrong: a replay closes the gap, and
the reading from before the outage would have counted again. History and restarts read back 36 s, but only in a model that has such
sensors, since that is seven times as many analog readings.

Having the client repeat analog values, as it repeats positions, would close a gap at once instead of at the next poll. It was not
built: it changes the sensor table's hash, which spools store.

## Gateway status

One function maps a gateway's age and flush interval to current, late, silent or expired. An undeclared interval must be learned.

| Estimator of the interval | Why not |
|---|---|
| The span of the newest batch, in the frame | History merges claims, so past frames would differ from live ones |
| The smaller of the last two advances of the reported time | The reported time is clipped to the as-of time, so a 2 s gateway advances by 1.9 s and 0.1 s in turn |
| **The largest advance in the last two windows of 2.35 s, starting from 2 s** | Chosen. An outage is longer than a window, so it is not learned. |

Three withholding times (1, 2 and 3 s) became one, 1 s after the missed flush. On 8 random instances with 2 s flushes and no
fault, coverage rose from 0.907 to 0.974. A current gateway at first still lost its inferred powers after a step nearby, because its old
flows and newer ones can give a power that was never true. Once the change hypothesis covered that, dropping the rule raised coverage from 0.925
to 0.993 on 60 instances with slow flushes. One instance had a false value for over 1 s in both; the share of false values went from 2e-5 to 4e-5.

The sequencer had its own definition, and it was the costliest. A gateway's reported time is clipped to the as-of time, so a slow gateway
seemed to advance and be late once per flush. The extra lag ran to its maximum, and versions of `field_radial.toml` were 1.65 s old.
Excusing gateways that had been 150 ms behind within 2.35 s gave 1.04 s: each added lag made more of them look fast. With a memory of 60 s, 0.58 s.

## Sigmas under slow timing

24 instances without a fault for each timing, all versions:

| Timing | Within 1 sigma | Beyond 3 sigma | With steps up to about 10 sigma in the lag term |
|---|---|---|---|
| Prompt | 73.5% | 0.23% | Unchanged |
| Scans of 4 s | 72.9% | 1.13% | 0.94% |
| Flushes of 2 s | 73.8% | 0.61% | 0.55% |
| Deadbands | 78.5% | 0.21% | Not run |
| Mixed | 75.0% | 0.66% | 0.61% |

The lag term left out changes that sensors report at once, which slow scans do not. Raising the cap on the mean age as well gave 0.85%, but the
search uses that cap too, and recovered later. Weights do not fall with age beyond the frames' factor: that error is common to all
readings ([sigma calibration](sigma-calibration.md)).

## Strong noise bursts

148,000 sensors with ages up to 2 s; a fifth of the gateways have a burst of 1 s in 80% of their readings. The error is that of the
fused quantities, relative to clean data. A quantity with a single noisy sensor cannot be improved here.

| Estimator | Error at 6x | at 12x | Beyond 6 sigma at 12x | Good sensors excluded at 12x | CPU at 3x, ms |
|---|---|---|---|---|---|
| One pass, capped squares (before) | 1.59 | 4.41 | 0.83% | 1,211 | 2.5 |
| Plus three passes of variance components, above a factor of 12 | 1.39 | 2.35 | 0.30% | 247 | 3.1 |
| Plus detection over three periods, and a prior from adjacent periods | 1.34 | 2.00 | 0.056% | 75 | |
| **The same, above a factor of 9** | 1.33 | 1.94 | 0.011% | 23 | 3.6 |
| Above a factor of 6 | 1.33 | 1.94 | 0.011% | 10 | 5.6 |

The times are from a loaded machine. Clean frames went from 1.3 to 1.6 ms, for the limits of age, unit scales and hash.

A second detector on innovations, for sensors without redundancy, was designed and dropped. With staggered scans a generator trip looks
exactly like a burst, and inflating its readings would have hidden them. A noisy gateway is one of the competing explanations instead.
[A later detector](noise-bursts.md) separates the two by loads and voltages.

## Crew reports

A report that flows have contradicted must not return when the gateway falls silent, on any replica or in history.

| Option | Why not |
|---|---|
| A flag in the estimator, adopted by the next worker | Lost in a past state and in a full restart |
| The table remembers any large flow after the report | Only the estimator knows whether a flow is accepted, and a restart would have to scan 7 days |
| **The worker logs a copy of the report with the time of the contradiction** | Chosen. Frames remain a function of the log, and the earliest copy wins in any order. |

The copy is durable within a few versions, and the status takes 5 s to expire. If the worker dies first, its successor finds the same
contradiction. It is lost only if both happen at once: the log refuses writes for 10 s or the worker dies, and the readings expire.
