# E19: history listings are incomplete

**Found by** a review of the documented limits. `changes` omits late heartbeats, overrides and other areas as causes. Provenance can say
`used` for a reading that a past state lacks. A rejection that the base lacks has the state's time as `since`.

**Cause.** Each listing is derived from one past state and its base, which keep no record of why they differ.

**State.** Breaker events are fixed; see [H7](H7-change-in-long-outage.md). The rest is open, and was not attempted: the values and
their labels are right.

**Test.** tests/known_bugs/test_past_states.py, expected to fail.
