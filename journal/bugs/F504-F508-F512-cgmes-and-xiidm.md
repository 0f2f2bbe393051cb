# F504, F508 to F512: limits, controls and units of CGMES and XIIDM were lost

**Found** by an independent, model-run review of public files and of pypowsybl's source. The tests are in `tests/model/test_powsybl.py`, and that of F510 in `test_raw.py`; each fails on 0.5.0.

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| F504 | `secure` at 512 A against 400 and 450 A, and at 92 MW against 70 | pypowsybl selects none of several limit sets, and only selected ones were read. Active power limits were not read, and a current limit hid a lower power limit. | Without a selection all sets apply. The lowest limit of any kind at nominal voltage is the rating. |
| F508 | 24% loading for 58% | A DC line's angle droop was ignored | An error that names the line |
| F509 | 5.45 pu at an SVC; 1.0 pu for a unit that regulates its own bus | The regulated terminal was not read for SVCs and converters, and any other element counted as another bus | One rule for all three, by the regulated bus |
| F510 | 133 MW supplied for 105 MW of load | A star impedance of 3e-17 passed the test for 0 | `avoid_zero_impedance`, as in the other importers |
| F511 | kW counted as MW | The multiplier was read and not used | Multiplier and radians are part of `scale`; an unknown multiplier skips the sensor, with a report |
| F512 | A ratio tap's sensor selected phase steps | The measured tap changer was ignored | Its `PowerSystemResource` must be the tabulated one, unless the winding has only one |

Three more of the kind were found afterwards. A DC line had its inverter's losses twice, and neither its own nor the rectifier's. A voltage level without a busbar section, such as a ring bus, had no voltage limits; its equipment's nodes now have the stated ones.
And comparing the equipment of public CGMES files with pypowsybl's network showed converters that it omits, one of them scheduled at 100 MW. Connected equipment that is omitted is now
an error, unless it lies wholly at boundary points or at one node. Switches and equivalent injections are not compared.

**Cost.** A branch has one rating. A limit of the active power therefore also limits the reactive part, and the winter is judged by the summer's set unless the file selects one; both err towards a violation.
Where a current and a power limit are within the voltage's deviation of each other, the one that is lower at nominal voltage decides.

A model with an angle droop is refused, although its estimate was right. Modelling the droop needs a term in both N-1 solvers, which was not attempted.
