# E7: wrong connections in the model fit as other faults (partly fixed)

[Gateway disputes](../gateway-disputes.md) continues this note.

**Found by** `python -m benchmarks.outside`: `wrong_connection` 14, 102, 112, 114; `busbar_split` 111; `capacitor_bypass` 12, 102, 109.

| Mechanism | Cases | State |
|---|---|---|
| A gateway is blamed. The rival freed the line's modelled end but not the balance at its real end, or tested only buses near the gateway. | `wrong_connection` 14, 102, 112 | Fixed: the buses come from the residuals with the gateway's readings, and one matching balance is freed too. |
| An impedance that is 150% off cost 25 more under its prior of 30%, so a load or another branch won. | `capacitor_bypass` 102, 109 | Fixed: a second prior of 150%, solved for the branches with the largest residuals. It is as suspect as wrong connections. |
| A split fits as one impedance, because nothing checks the section's other branch. | `busbar_split` 111 | Fixed: the sigmas cover the same mismatch across the bus's unchecked branches. |
| A line between unmetered buses fits as its own impedance. | `wrong_connection` 308 | Fixed: the sigmas of injections that depart from their schedules by its flow cover that. |
| A gateway seems unresponsive to the split's steps, and had no rival. | `busbar_split` 100 | Fixed: it has the rival of wrong connections. |
| The best explanation opened a branch, but with a rival's load granted, the test of its flow closed it again. The estimate was then the rival's: -326 ± 7 MW for 0. | `busbar_split` 308 | Fixed: that branch stays undecided. Its coverage fell from 0.992 to 0.987, and that of 26 cases from seed 420000 did not change. |
| One bad meter, gateway or status fits every reading, and the rival costs 16 to 32 more. | `wrong_connection` 114, 305, 312, 420006; `busbar_split` 209 | [Fixed](../gateway-disputes.md#wrong-models), except 420006 |
| The rival freed the blamed meter's bus, but the line's modelled bus is unmetered and keeps the whole flow. | `wrong_connection` 420006, 802 | Fixed: its injection covers that flow, and the other sigmas a solve without the line's equation. Covering only that bus's voltage, by the line's drop, left a flow of 802 false. |
| Unmetered injections absorb the error, and only distant losses misfit. | `capacitor_bypass` 12 | Open |
| Areas with regions of different sizes blame different faults. | `capacitor_bypass` 216 (1.1 s) | No longer fails |
| Only another area's larger region contains the loop that shows the impedance. The branch's own area never grants it: -189 ± 1 MW for 8, for 8.3 s. | `capacitor_bypass` 420005 | [Fixed](../lasting-faults.md#searches-and-disputes): that area extends its region too |
| Two taps and an impedance fit, and the rival is not found. | `busbar_split` 306 | Open |

In the seventh row both explanations fit, such as one bad meter and a line that ends at that meter's bus. Only the priors separate them.
Covering the rarer would withhold values around every rejected meter or corrected impedance, and was not tried.

**Failed attempt.** Ranking the second prior in the search's low-rank update left `capacitor_bypass` 109 and 209 false: a gross error
changes its branch's flow, so the linear gain is too low.

Ranking a gateway's buses by the sum of their branches' gains did not
mend `busbar_split` 100, and lowered the coverage of `wrong_connection` 108 from 0.976 to 0.934.

**Result.** With the fix of E5, 2 of 120 cases of six faults fail, for 13 (seeds 200 to 219, used in development). On seeds 300 to 313, 6
of 42 cases of the three faults above failed; one of them was then fixed. Good sensors are still listed as rejected where the
connections are in doubt, up to 93, and the model is not named.

Of 60 cases from seed 800, only 802 had a false value.

**Tests.** `tests/estimation/test_connections.py`, and expected failures for the two open rows.

**Cost.** The mean coverage of those 120 cases fell from 0.960 to 0.947, and that of 152 generated instances from 0.9775 to 0.9772.
The third to fifth rows, with E8, E12, E25 and X21, left 2 failures for 5 in 114 instances from seed 370000 and 46 outside cases from seed
100, and a coverage of 0.9657 for 0.9662. The three mended cases were used in development. `capacitor_bypass` 102 has a coverage of 0.937,
because both buses of a grossly wrong impedance are withheld; release 0.3.0 has 0.979, with a false flow for 1.8 s.
