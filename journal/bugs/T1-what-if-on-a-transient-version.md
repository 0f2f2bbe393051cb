# T1: a test demanded more of a what-if than of its version

**Found by** a run of the full suite on a fresh clone. `test_versions_and_what_ifs_follow_right_and_stuck_position_sensors` failed now and
then, with a what-if flow 0.11 MW off for a limit of 0.1.

**Cause.** The test was wrong. It took the first version whose flows were within 0.2 MW, and required 0.1 MW of a what-if on that version.
We repeated its steps about 500 times on a loaded machine, recording each first version's error. Settled versions were within 0.001 MW, and
their what-ifs within 0.01. Three first versions were transients with errors in an injection of 0.04 to 0.1 MW, well within their published
sigmas of 0.3 to 4.4 MW; two of them came from runs that delayed some gateways by one sample. Their what-ifs were 0.04 to 0.06 MW off, with
a `base_mismatch_mw` of at most 0.003. So the what-if reproduces its version, error included. The failure itself, above 0.1 MW, did not
recur.

**Fix.** The test now runs two what-ifs per step. That on the first version may differ by 0.1 MW plus twice the version's own measured
error. The estimate must then come within 0.01 MW, which is new, and the what-if on that version must meet the original 0.1 MW. Both keep
the limit on `base_mismatch_mw`.

**Rejected or failed.** We first suspected the unknown shunt at the neighbouring bus, or the rounding of the estimated phase shift. Settled
versions with both gave 0.009 MW.

**Test.** tests/settings/test_moving_equipment.py.

**Cost.** None in the product.
