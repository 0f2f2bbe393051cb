# `cluster compile` did not fill the cache of the systemd units

**Found by** an independent, model-run test of the administrator's tools.

**Symptom.** A unit compiled the kernels again, and published nothing for over 45 s.

**Cause.** The package is read-only for a unit, and Numba then uses only another cache.

**Fix.** That cache starts as a copy of the package's, if this is current. `cluster restart` has the nodes compile on
loopback hosts too.

**Test.** `tests/cluster/test_kernel_cache.py`.

**Cost.** None known. The command must be run by a user who can write the package.
