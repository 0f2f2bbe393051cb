# F7: Values that one area determines were unknown with two areas

**Found by** an independent, model-run test of files and `gridtwin estimate`. A tie with P and Q meters, between buses whose voltages
are undetermined, was `observed` with one area and unknown with two. In a second grid, eight inferred values were lost.

**Cause.** Each area decides by itself whether to relax a tie, and all of a relaxed tie's flows were withheld. In the second grid, the
areas tested a voltage drop's sigma at the flat start, where losses add no information. It was just over the limit of 0.03 pu. One area
screens its readings first, and so tested it near the solution.

**Fix.** A relaxed tie's measured flows are published, since they need none of its equations. The test of the drop waits until the
solve is near its solution.

**Failed attempts.** Relaxing the undetermined tie one round earlier changed nothing; its equations were not the cause.

**Test.** `tests/estimation/test_sparse_sensors.py`.

**Cost.** Not measured.
