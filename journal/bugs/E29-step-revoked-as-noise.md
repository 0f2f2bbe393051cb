# E29: a real step in a burst of noise was forgotten

**Found** in `field_pegase.toml`, seed 16: a wrong Q reading that only slow scans check [was false for 11 s](../needless-withholding.md#a-lasting-false-value-in-seed-16).

**Cause.** The sigmas of an unchecked reading cover its latest step. The filter for bursts revoked that step as noise, and the next reading, which repeated the value, showed no new one.

**Fix.** A track keeps its last reading outside a burst. If the first one after the burst differs from that by a step, the size is restored. It gets no time, so it widens sigmas and suggests no event.

**Failed attempt.** Comparing with the track's `clean` reading did nothing: a sensor with a deadband reports too seldom to have one.

**Test.** `tests/estimation/test_steps_in_bursts.py`. Seed 16 itself was not run again.

**Cost.** 8 bytes for each quantity, and one comparison for each quantity of a gateway whose tracks are updated.
