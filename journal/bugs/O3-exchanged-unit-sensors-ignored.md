# O3: exchanged status sensors of two units were no difference

**Found.** An independent, model-run test of the administrator's procedures. `model apply` printed "No difference", and
a running unit stayed `offline`.

**Cause.** A generator's or shunt's sensor was identified by its bus alone, because the unit's ID is a row number.

**Fix.** Its identity includes the unit's rank among those of the bus, in `Points.side`, which was 0 for these kinds.
The difference lists it as `unit`.

**Test.** tests/rollout/test_successor.py.

**Cost.** If a unit's rank changes, its sensors get new keys: they are unknown until they report again, and a
suppression needs `--end-overrides`. So does a sensor that 0.3.0 retired from a bus's second or later unit.
