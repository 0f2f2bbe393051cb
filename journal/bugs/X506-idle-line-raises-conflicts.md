# X506, E32, U514: correct statuses of an almost idle line raised lasting `breaker_conflict` alarms

**Found by** an independent, model-run test at full size. Two replays of 7,600 buses, with 6 operations and 30 load steps a second, had four such cases in 80 s.

**Cause.** A flow that steps from over 20 sigma to under 3 counts as ended, and with later flows on both sides its statuses became conflicts. Ordinary switching and load steps
leave some line that close to 0. For a line without a meter only P was tested: one carried 10 Mvar.

**Fix.** An inferred flow has not ended while its Q exceeds the line's charging. A flow that ends together with a reported operation or a larger load step in its area
makes no conflict by itself. Its statuses stay unknown, because an opening still fits the readings, and become conflicts if the angles refute them.

**Cost.** A stuck breaker that trips within 0.34 s of another event in its area, on a line whose angles decide nothing, is unknown without an alarm.

**Rerun.** One run of the full-size case at a455a6c8 on a quiet machine had no such alarm.

**Test.** `tests/estimation/test_idle_lines.py`.

**Open.** An event in a neighbouring area, or at a load without a meter, is not seen.
