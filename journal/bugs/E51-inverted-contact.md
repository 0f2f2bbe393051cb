# E51: an inverted contact was trusted again when its branch tripped

**Found** by tracing a failed replay (seed 1201346). A status falsely reported `open`, and was contradicted. When the branch tripped, it reported `closed`, which was
`observed` for the rest of the run.

**Cause.** Any change of a report ended its doubt, and no flow of an open branch checks the second end.

**Fix.** A `closed` that follows a doubted `open` stays unknown while the far end reports `open` and no flow checks it (`publication/status_latch.py`).

**Test.** The last of `tests/estimation/test_status_latch.py`.

**Cost.** After a real opening that is still in doubt, the end that recloses first can be unknown until the other closes.

**Left.** The opposite direction, an `open` after a doubted `closed`, is also how a stuck contact recovers, so it is trusted. An inverted status whose first false `open`
nothing contradicts (seeds 1300602 and 1200396), or whose doubt a blackout ends (1200891), is still believed.
