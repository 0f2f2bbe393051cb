# V3: an offline generator was published as online, from the load schedule

**Found by** an independent, model-run test of the live estimate on a cluster.

**Symptom.** With the load of its bus 40% from the model's, a unit that correctly reported offline was `inferred` online, and its
sensor was rejected.

**Cause.** Generation was the injection plus the scheduled load, and either sign of it counted as output.

**Fix.** Flows determine a status only at a bus without load in the model, or at a de-energized one. Consumption counts as output only
for a unit with a negative minimum, so a plant's auxiliary load refutes nothing. At a bus with a load, the injection is a lower bound of
the generation. A report there becomes `unknown`, and is never overruled, if the bus exports although the unit reports offline, or if
P and Q both equal the scheduled load although it reports online. Every other report there is `observed`, and `critical` unless an
export confirms it.

**Decision.** The second doubt still uses the schedule. Without it, a status that sticks across a trip would stay `observed`. It can
withhold a correct report if the load has risen by just the unit's P and Q, but it never yields a value.

**Test.** The last three tests of `tests/estimation/test_unusable_settings.py`.

**Cost.** A stuck status at a bus with a load is now at best `unknown`; not counted.
