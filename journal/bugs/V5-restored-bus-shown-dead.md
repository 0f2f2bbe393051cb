# V5: A restored bus was shown de-energized until its next scan

**Found by** an independent, model-run test of the live estimate. For 9.3 s after a feeder had reclosed, its live bus was
`de-energized, observed`, and two correct statuses were rejected.

**Cause.** Zeros from before the closing counted as present evidence.

**Fix.** The time of a closing spreads over the connected buses that were not live before it, and across ties. Their older
zeros are removed from the frame. A closing can be false, so those buses are unknown until a newer reading or a determined
flow shows them live. The time travels in two bytes of padding of the tie record, which a worker of 0.3.0 ignores.

**Failed attempts.**

- Recording since when a bus was live made every bus look restored just after a start. It now records until when it was not.

**Test.** `tests/estimation/test_reported_changes.py`.

**Cost.** With slow scans on both sides, a restored feeder is unknown until the first newer reading. Speed: not measured.
