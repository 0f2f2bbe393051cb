# J22: a slow spool disk stalls the live feed

**Found.** An independent, model-run test of the gateway fixes.
With syncs of 1.5 s, each reconnect stopped live data for 3 s and opened a gap.

**Cause.** Since 4826c17, `save_samples` syncs in the event loop.

**Open.** No fix has been tried. The write belongs in the spool's thread. The change stays, because it ends wrong answers (J11 to J16).

**Test.** tests/known_bugs/test_clock_spool.py.
