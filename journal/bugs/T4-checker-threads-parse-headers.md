# T4: the checker crashed with a SystemError

**Found by** repeated runs of a scenario on a busy machine. 1 of 16 ended with `AST constructor recursion depth mismatch`.

**Cause.** Several threads loaded NumPy files at once. NumPy parses their headers with `ast`, whose recursion counter is shared between
threads in Python 3.11.7 (CPython issue 106905).

**Fix.** The checker's threads open their simulations one at a time. No server loads such files.

**Test.** None: the race needs a garbage collection inside the interpreter's C code. tests/verification/test_bench.py runs the path.

**Cost.** None known.
