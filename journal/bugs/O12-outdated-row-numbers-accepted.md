# O12: outdated row numbers were accepted after a reordering

**Found.** An independent, model-run test of the administrator's procedures. Two branch rows were exchanged, and the old
sensor list put 12 sensors on the wrong branches.

**Cause.** Only a renumbered branch that had no sensor left was suspected. Generators and shunts were not checked.

**Fix.** A sensor that keeps its `element_id` while its branch, generator or shunt remains under another ID is refused.
Units of one bus that exchange their rows are recognized by their power limits or steps. Those with equal ones are not detected.

**Test.** tests/rollout/test_successor.py.

**Cost.** Moving a sensor to the element that takes over its number needs two changes. So does exchanging the impedances
of two parallel circuits that have sensors.
