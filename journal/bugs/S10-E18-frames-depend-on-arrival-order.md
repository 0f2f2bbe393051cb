# S10-E18: frames depend on the order of arrival beyond two limits

**Found by** an earlier reading of the telemetry table. A gateway's 40 gaps, all closed later, leave its breaker without evidence until the
next repetition. Five separate future timestamps of a sensor make it distrust a good reading between the closest two. Both only withhold.

**Cause.** The table keeps 32 reported intervals for each gateway and 4 marked intervals for each sensor, so that a gateway cannot make it
grow.

**State.** Open. Exact order independence needs memory that grows with what a gateway sends, against P3: any claim or mark that is dropped
can matter later. Larger limits only move the threshold. A fix would rebuild a gateway's rows from the log when a limit has been reached; it
was not built. The other parts of E18 are [G3](G3-clock-step-closes-gap.md), [S6](S6-slow-clocks.md) and S27.

**Test.** tests/known_bugs/test_telemetry_limits.py, expected to fail.
