# J41: a crew report lapses for 1 s after its gateway's last claim

**Found.** An independent, model-run test of T6's fix. A breaker with a crew report and a suppressed sensor was unknown from 4 to 5 s after its gateway's last reported interval.
The code before that fix does the same.

**Cause.** `expire_silent_gateways` dropped every position of the gateway's breakers, also those that a crew had reported.

**Fix.** It drops only status readings. The finder's cluster case holds.

**Test.** `test_a_crew_report_does_not_expire_with_the_last_claim_of_its_gateway`.

**Cost.** None.
