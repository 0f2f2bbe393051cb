# G17: one refused analog reading ended every repetition

**Found.** An independent, model-run test of the clients. 25 s after an outage that filled `max_buffered_bytes`, 22 of
22 breakers had `sequence_gap`.

**Cause.** A refusal called `report_gap`, which forgets all positions.

**Fix.** It opens a gap, and forgets only the position of the refused sensor. The others are repeated 1 s after the last
refusal.

**Test.** tests/ingest/test_client_claims.py, `test_a_refused_analog_reading_does_not_end_the_repetition_of_positions`.

**Cost.** None.
