# R6: an accepted loss took the intact records of an open segment

**Found by** an independent, model-run test of the storage fixes. One damaged record in the last copy of an open segment cost all 255
entries from it on, and the file with the intact ones was deleted.

**Cause.** The fix of S26 covered only sealed segments. For a missing entry, the tombstone reached to the stream's end, and the salvage took
it for the entries.

**Fix.** The tombstone ends at the first entry that any member has in a damaged file, and the salvage goes on from there. It has the times
of the lost records' headers, if those are intact; otherwise it reaches up to the acceptance. Each further damaged record needs another run
of the command.

**Test.** `test_only_the_damaged_entry_of_an_open_segment_is_given_up` in tests/archive/test_loss.py.

**Cost.** The command reads the damaged files once for each member.
