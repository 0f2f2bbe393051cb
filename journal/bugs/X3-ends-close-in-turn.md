# X3: Closing a line's ends in turn left false flows

**Found by** an independent, model-run test of the live estimate. A scan fell between the closings of a line's two ends. 29 flows stayed
`observed` as for the open line, 44.8 ± 0.3 MW for 25.7, until the next scan.

**Cause.** The alignment dated a branch's operation by its earlier end. That suits only an opening.

**Fix.** `estimation/alignment/switching.py` follows both ends. The first opening and the last closing switch the flow, and
every other change switches the line's charging, as an event of its own.

**Failed attempts.** Pairing a closing with the next opening lost the charging where another end stayed closed than before.

**Test.** `tests/estimation/test_correct_telemetry.py` and `test_switching_sequences.py`.

**Cost.** See [X1](X1-fast-reclose.md).
