# E10: Old readings of a late gateway were mixed with newer ones

Partly fixed. **Found by** the generated instances with the seeds 201188 (-1,639 ± 84 MW for -425, for 2.9 s), 201504 and 201865.

**Cause.** A search discounts the readings from before a step. Without a large residual, only areas with declared slow sensors started one.
A late gateway's readings are as old. Forcing a search in every attempt removed all three errors, which separated this from faults of the search.

**Fix.** An area also searches when a gateway becomes late that has not reported since the latest step or operation, and at each further
step meanwhile (`Area._detect_missed_change`).

**Wrong guess.** Seed 201883 has an outage, but its false injections are in another area, and begin as flows there become undetermined.
It passes now, perhaps only because the added searches shift its timing.

**Test.** `tests/estimation/test_unreported_trips.py`.

**Cost.** More searches during the first 5 s of an outage; their time was not measured. With the fixes of E2, E3 and E6, the coverage
of 120 instances from seed 330000 was 0.984 against 0.982.

## A second event during the outage

**Showed** in seed 201209 as -156 ± 3 MW for -177, for 1.8 s. A generator tripped, the gateways reported it and went offline, and a line tripped among them.

**Cause.** A step was dated back to any comparable step since its sensor's previous reading, so the line's trip counted as a part of the
generator's. The late readings were newer than that, and kept their weight. But a prompt sensor would have reported the first event at once.

**Fix.** Without slow sensors, a step is dated back by at most 0.68 s (`explanations/changes.py`). The seed's longest false value is now 0.1 s, at the same coverage.

**Wrong guesses.** The cover of unreported openings, and the expiry of discounts after 0.4 s.

**Measurement.** See [E6](E6-unreported-events-under-slow-scans.md). Openings that only a neighbour can bound were not worked on; no instance showed them.
