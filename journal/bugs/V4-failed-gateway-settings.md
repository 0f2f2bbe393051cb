# V4: a failed gateway's taps and generator statuses stayed observed

**Found by** an independent, model-run test of the live estimate on a cluster.

**Symptom.** A gateway sent zeros of good quality. Its 16 analog sensors were rejected, but tap 0 (truly -4) and an offline generator
(truly 60 MW) stayed `observed`.

**Cause.** Settings ignored the failure detector, the conclusion's distrusted gateways, and the early expiry of a silent gateway.

**Fix.** A report is usable only if its fused reading includes a sensor of a gateway that none of the three excludes. The test is
repeated after each conclusion, so it also holds within one offline estimate. [V1](V1-unusable-tap-report.md) handles the rest.

**Left.** A zero that arrives before the failure is recognized stays the `reported_value`, which a what-if lists as its assumption.

**Test.** `test_the_settings_of_a_gateway_that_sends_zeros_are_not_observed` and `test_a_silent_gateways_settings_expire_with_its_readings`
in `tests/estimation/test_unusable_settings.py`.

**Cost.** Measured with V1.
