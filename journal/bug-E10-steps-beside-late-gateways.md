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

**Still open.** Seed 201209 has a false value for under 2 s beside an outage, with a residual of 4.8 sigma. Seeds 201048 and 201542 had
one in a past state in some runs, and passed in the last. Lateness over 1.5 s, and openings that only a neighbour can bound, were not worked on.
