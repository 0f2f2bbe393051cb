# F7: Values that one area determines were unknown with two areas

**Found by** an independent, model-run test of files and `gridtwin estimate`. A tie with P and Q meters, between buses whose voltages
are undetermined, was `observed` with one area and unknown with two. In a second grid, eight inferred values were lost.

**Cause.** Each area decides by itself whether to relax a tie, and all of a relaxed tie's flows were withheld. In the second grid, an
area relaxes a well-determined branch beside an undetermined tie, and the next solve relaxes three more.

**Fix.** A relaxed tie's measured flows are published, since they need none of its equations. The second case is not fixed.

**Test.** `tests/estimation/test_sparse_sensors.py`.

**Cost.** Not measured.
