# X22: Sigmas in amperes and kilovolts were taken as kA and per unit

**Found by** an independent, model-run test of the live estimate. With `current_a` sensors and 10 s scans, one reported opening gave a
load of -59.2 ± 1.9 MW for -40, for 3.2 s.

**Cause.** The estimator's tables took the declared sigma without its unit's factor. The search and the alignment regarded those readings
as noise and never discounted them, while the solve gave them their real weight.

**Fix.** `estimation/network/tables.py` converts the sigma. So does `boundary/blocks.py`, whose pivot limit had ignored `voltage_kv` sensors.

**Test.** `tests/estimation/test_sensor_units.py`.

**Cost.** None measured.
