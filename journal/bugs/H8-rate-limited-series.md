# H8: a rate-limited series never finished

**Found.** An independent, model-run test of history. After 500 new states, a series of 3 points without `known_at` got
no answer in 70 s.

**Cause.** Each retry named a later version, spent the one token on its first point, and was refused at the second.

**Fix.** A series starts only if the quota covers all of its points that are not stored, and the retry delay says when
it will. Pinning the version in the client was rejected: it helps no other client. A published series also searches from
K now, not from the head, so that its points stay the same.

**Test.** tests/history/test_states.py, `test_a_series_beyond_the_quota_uses_none_and_stored_points_are_free`. The case
now takes 28 s.

**Cost.** Near the limit, a series reads its stored points twice.
