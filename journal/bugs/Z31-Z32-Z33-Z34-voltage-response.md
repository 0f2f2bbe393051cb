# Z31 to Z34: regressions of the voltage response in what-ifs

**Found by** an independent, model-run test of [Z15's fix](Z15-voltage-dependent-injections.md), before any release had it.

| | How it showed | Cause | Fix |
|---|---|---|---|
| Z31 | A blocked SVC hid 0.877 pu | Every compensator held the published voltage | One that misses its setpoint without being at a limit keeps its susceptance, with a warning |
| Z32 | A 100 MW converter followed V² beside a 1 MW load, and a trip was missed | The load took the whole deviation from the schedule | Beside another element, a load deviates by at most 25% |
| Z33 | An islanded 60 MW unit ended at 69 MW | Load was shed once, at the earlier voltage | The island is balanced again at the solved voltages |
| Z34 | An extended ward with a wrong source voltage changed the lost load, and a generator's Q | The model's voltage was trusted against the version | It is fitted where nothing else explains the published Q |

A falling voltage likewise took a unit below its minimum output. An SVC with incomplete data was refused; it keeps its constant power.

**Test.** One for each, in tests/whatif/test_voltage_response.py.

**Cost.** Up to 20 more power flows in a step, only in models with voltage dependence; not timed. An SVC that regulates to another setpoint
than the model's is simulated without regulation.
