# X9, X10: Correct telemetry discredited good gateways

**Found by** an independent, model-run test of the fixes of E2 and E3. Both were regressions, and withheld measured values without end.

| ID | Trigger | Cause |
|---|---|---|
| X9 | One end of a meshed line opens. | Any power reading of the other end's gateway had to step, although a load does not change. |
| X10 | A load stops behind an unmetered line. | The inferred flow ended, and each gateway with fewer than two steps was distrusted. That discarded the voltage that ends the doubt. |

**Fix**, in `explanations/freezes.py`. After a far end's opening, a gateway is suspected only if a reading had to step. One step that is
comparable with the change clears it. An inferred flow that ends between two gateways discredits neither, unless the far bus reads as dead.

**Result.** In 85 random sequences with correct telemetry no gateway was distrusted. The report had counted 10 of 92.

**X9 again.** A second model-run test found, in process, a gateway distrusted although only other gateways measured the branches to which the flow
had moved. Such a reading now counts only if it has reported since without a step (`tests/estimation/test_ended_flows.py`).

**Left.** A gateway that reports both ends of the unmetered line, and shows no step, is still distrusted: a freeze explains that too (seed 200918).

**Tests.** `tests/estimation/test_switching_sequences.py`, `test_a_gateway_stays_trusted_after_the_far_end_opens` and
`test_a_load_that_stops_behind_an_unmetered_line_discredits_no_gateway`.

The first of these tests fails with `freezes.py` from before 0328d05, which fixed X9.
