# X11: The position of a phase shifter that no reading checks lacked the flag `critical`

**Found by** an independent, model-run test of the fixes for field faults.

**Cause.** `solver/taps.py` tested every tap with an error of its ratio. Voltage readings check that, but not a shift.

**Fix.** It tests the ratio, the shift or both, whichever the positions change.

**Test.** `tests/estimation/test_critical_taps.py`.

**Cost.** One more solve each second for a tap that changes both.
