# A corrected clock stopped the estimate

**Found by** an independent, model-run test of the core.

**Symptom.** After a start with a clock that was a day ahead, every later version had tomorrow's as-of time and no
frames.

**Cause.** The as-of time never went back.

**Fix.** It does if it is over 10 s ahead, and no good reading or model change lies ahead of the clock. Without that
condition, a clock that is behind would show old readings as current. The first attempt scanned only up to the head's
as-of time, and the test showed that it missed readings just after it. Ancestors' commit times are capped so that
searches by time work, and workers replace their estimators. If the condition fails, `cluster status` says so; gateways
that shared the wrong clock therefore still stop the estimate. Their log equals that of a correct cluster whose clocks were
then all set back, so no rule can tell the two apart. An administrator's command that voids those readings was not built.

**Test.** `tests/cluster/test_clock_correction.py`.

**Cost.** As-of and commit times are no longer always increasing. The versions with the wrong time are found only by
number.
