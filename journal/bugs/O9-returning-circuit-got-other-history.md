# O9: a returning parallel circuit got another circuit's history

**Found.** An independent, model-run test of the administrator's procedures. A past point of circuit B changed from 16.5
MW to circuit A's 4.1 MW.

**Cause.** A returning branch took the lowest retired key between its buses.

**Fix.** A model keeps the impedance of each retired branch. Where the buses have had several circuits, a key is
regained by impedance and sensor IDs; a circuit that matches none gets a new key.

**Test.** tests/rollout/test_successor.py.

**Cost.** Two optional columns in a stored model. A parallel circuit that 0.3.0 retired is recognized only by its
sensors.
