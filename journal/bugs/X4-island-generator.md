# X4: Older scans overruled the status of an island's generator

**Found by** an independent, model-run test of the live estimate. After the reported trip of an island's only generator, five dead buses stayed
`energized, observed` for 9 s. After its start, five live ones stayed `de-energized, observed`.

**Cause.** Only breakers made older readings of energization obsolete.

**Fix.** A start counts as a closing does (`network/operations.py`). A bus whose units have all reported a stop is no source
until a newer reading shows its component live (`network/islands.py`), and the alignment widens the island's older readings by
their whole value. Random sequences also showed an online unit without load in an island as `offline, inferred`. A unit's
minimum output now refutes its status only in an island with a slack bus.

The predicted effects of a trip had two more faults. The response to a setpoint gave much less than the unit of Q that it stood
for. And a scanned status took the lost output from an estimate that already contained the trip; the size is now unknown if the
estimate has just moved.

**Test.** `tests/estimation/test_correct_telemetry.py` and `test_switching_sequences.py`.

**Cost.** With slow scans, such an island is unknown until its first newer reading. Speed: not measured.
