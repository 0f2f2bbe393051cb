# F6: one row that is no evidence made hour-old reports fresh

**Found.** An independent, model-run test of files. With one more row, dated 2099 or flagged `communication_lost`,
`gridtwin estimate` showed a silent gateway's open breaker as closed and `observed`.

**Cause.** Every row without a clock flag extended its gateway's reported interval, and later times were clipped to the
as-of time.

**Fix.** Only a good, valid reading at most 30 s (the integrity poll) after the as-of time extends it.

**Test.** tests/telemetry/test_offline.py.

**Cost.** With `--as-of`, a gateway without a good row from 5 s before to 30 s after that time has expired.
