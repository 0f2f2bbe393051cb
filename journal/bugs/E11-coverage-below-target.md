# E11: values that the readings determine are withheld

**Found by** the field scenarios and random instances. Coverage is 55 to 96% in the field scenarios of 0.3.0, for a target of 99.

**Cause.** Searches fall behind, and what they could refute is withheld. A failed gateway's last good scans are lost too.

**State.** Open, and not attempted: false values went first. The fixes of E2, E3 and E7 withhold slightly more.

**Test.** tests/known_bugs/test_field_faults.py, expected to fail.
