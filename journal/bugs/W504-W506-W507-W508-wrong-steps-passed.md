# W504, W506, W507, W508: wrong steps passed on a fully known grid

**Found by** an independent, model-run test. Each has a test in `tests/contingency/test_uncertain_orders.py`.

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| W504 | A disconnector that energized a converter or a unit passed | Only units in service counted as equipment, and an earlier step had stopped it | Every bus with a unit, a load or a shunt in the model has equipment |
| W506 | A pandapower `DS` broke 61 MVA and passed | The importer ignored `type`, and only a marked switch of unstated kind warned | Each branch end has the kind of its switch, line and transformer switches too. A coupler of unstated kind warns at its step if it may carry current. |
| W507 | After `open_branch`, `close_breaker` left the switch open | It closed only the sensor's end of the one device | Both ends of a switch close together |
| W508 | A step from 70 to 149% passed | It was compared with the version and the worst earlier value | It is compared with the best value since the violation last counted, which also catches many small steps |

For W506, setting `switch_kind` would have been less code. It was rejected because it makes a pandapower network a node-breaker model: every switch without a sensor
would have become unknown, and N-1 would have dropped its rows.

Two leads of the same test: a lost negative load now counts as lost generation, and `set_shunt` warns if the version's reactive power contradicts the assumed step.
