# X51: the trip of an exporting feeder discredits its gateway

**Found by** an independent, model-run test of the estimator's fixes.

**Symptom.** With correct, full metering, 16 sensors stayed rejected, and no `loss_of_supply` alarm was raised.

**Cause,** by reading. `find_expected_zeros` expects no zeros in a part with a source unless two gateways read its voltage, even if the opening is confirmed.

**Open.** No fix has been tried.

**Test.** tests/known_bugs/test_events_after_openings.py.
