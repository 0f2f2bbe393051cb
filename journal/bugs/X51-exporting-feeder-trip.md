# X51: the trip of an exporting feeder discredits its gateway

**Found by** an independent, model-run test of the estimator's fixes.

**Symptom.** With correct, full metering, 16 sensors stayed rejected, and no `loss_of_supply` alarm was raised.

**Cause.** `find_expected_zeros` expects no zeros in a part with a source unless two gateways read its voltage, even if the opening is confirmed.

**Open.** Accepting any confirmed opening there fixed the case. But a generator's live island whose card failed later was then shown
de-energized, and without the change no value was false. A source can keep or restore its voltage without any step in the supply.

**Test.** tests/known_bugs/test_events_after_openings.py.
