# V9: a contradicted crew report returned in an outage

**Found.** An independent, model-run test of the estimator. A breaker that a crew had reported open closed, and its
gateway later went silent: it was shown open, and a live bus dead. A report "closed" likewise returned on a tripped
line.

**Cause.** A report was overruled only if the flows decided the position. Neither an operation that the sensor reported
nor a refutation that left the open end unknown was logged.

**Fix.** The worker also overrules in those two cases, if the evidence is newer than the report. A sensor that disagrees
without a seen change may be stuck, so overruling on it would end the report that corrects it. That case logs
`disputed_at_us` instead: the report then applies only while the sensor is suppressed or its last reading agrees. This
also covers an operation during an outage. Deciding it from the table's last reading was rejected, because a restart
reads only 16 s of readings.

**Test.** tests/telemetry/test_overruling.py.

**Cost.** An optional field in the override record. If the flows cannot tell the open end, the reports at both ends are
overruled, although one may be right. A disputed breaker costs one listing of its shard's overrides per second. Not
measured.
