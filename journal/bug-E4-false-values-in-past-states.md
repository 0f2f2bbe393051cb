# E4: an error that the versions held for seconds is in past states (partly fixed)

**Found.** Random fault instances and the soak.

**Cause.** A value or position that the earlier versions share is not tested against the later ones.

**Fix.** A position is now withheld if both later versions have the same report and refute it, or if one does and no
measured flow supports it.

**Left.** Analog errors that the live estimator holds for seconds, and positions that it refutes over 3.6 s later. Near
replayed readings no version can test the estimate: with 10 s scans and a load step inside an outage, 2 of 1,440 states
in random histories had a false injection. Running the live estimator over the seconds around T would give it versions;
that takes a scan for each frame, and was not built.

**Test.** tests/history/test_hindsight.py, `test_an_old_position_is_withheld_if_later_versions_refute_its_report`.

**Cost.** A stuck status is unknown for up to 1.2 s before its trip, or 3.6 s without a flow reading.
