# Checking false values on every version

## Problem

Release 0.2.0 passed its checker and published false values for tens of seconds on real telemetry. The checker could not fail:

- It looked for gross errors in five versions of about 450, and only counted them if the scenario had any corruption.
- It accepted any value *between* the true values of the last 5 s, so a mix of two moments passed.
- Its limit was 10 sigmas plus 5 MW, and wrong energization had no limit.
- Two exemptions were rules of their own, one for statuses and one for islands, each with its own idea of "contradicts".
- The reference lacked the last flush, which the product had.

## Options for deciding exemptions

The definition needs a solve: the fresh readings, corrupt ones included, must determine the wrong value, and none may contradict it.

| Option | Cost at 38,000 buses | Why not |
|---|---|---|
| Keep every version, and solve the whole grid for each | 9 MB a version, and seconds for a solve | An hour for each run |
| Exempt what lies near a corrupt sensor | None | That is the old checker: it exempts exactly the errors that matter |
| Compare the readings with the published state | Needs the whole state of each version | Does not say whether the value is determined |
| **Keep only the errors; solve a pocket around them** | 16 bytes an error; about 0.1 s a pocket | Chosen |

A pocket errs in two directions. A value that only distant readings determine is not exempt, which is the safe side. A contradiction
that only a loop of over four branches reveals is missed. Removing detectably corrupt readings once keeps an unrelated gross error from
counting as a contradiction.

Taken literally, the definition also exempts an old position behind a silent gateway, since nothing contradicts it. That would let
the refuted rule "evidence and staleness expire independently" pass, with its 10 s. So a position needs a corrupt reading to be exempt.
It would also exempt all plain noise from the accuracy figures, so those exempt only false values and what an undetectable bias moves.

## What it found at once

On the estimator of 0.2.0, seed 1, one run each on a shared machine:

| Scenario | Longest false value | Fraction | Inspector's cores |
|---|---|---|---|
| `storm` | **1.41 s**: 288.3 ± 0.6 MW for 298.8 | 5.7e-7 | 0.63 |
| `bad_telemetry` | 0.49 s | 2.5e-7 | 0.80 |

The inspector checked all 421 and 549 versions.

## Two corrections

Energization was exempt only where the readings determined the bus's voltage. An unmetered leaf behind two statuses that stick at
`closed` therefore failed, although no reading changes when it trips and the same statuses exempt the breakers. The estimator could
have passed only by never showing the energization of such a bus. Fresh closed statuses on a path to a live bus now determine it too;
the conditions of a corrupt reading nearby and of no contradiction are unchanged. This makes the checker laxer. An independent review
found that it also exempted a bus whose own voltmeter read 0.2 to 0.45 pu, so statuses count only where the voltage is undetermined.

The test for invented values used the true grid's zero injections. Where a load is missing from the model and no reading checks that
bus's balance, the same readings could have come from the model's grid, where coverage demands the values. No estimator passes both,
so the test now uses the model's zero injections. That is laxer too; the check of false values is unchanged.
