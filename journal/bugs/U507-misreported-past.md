# U507 to U509, U522: the past was misreported

**Found by** an independent, model-run test in a real browser.

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| U507 | "-1 min" counted from a time that had been refused | The live view always counted as still loading | Only a load or a decoding in progress has a pending time |
| U508 | An operation that was reported on time was listed as a revision | The shown version was compared with the grid at the later, requested time | It is compared with the grid at its own time, as known now |
| U509 | A trend's export ended up to 30 s before its chart | It repeated the last query, which the chart had outgrown | Both end at the displayed version |
| U522 | A failed load discarded a link, and a truncated `time=` opened 1970 | The address was rewritten from the view; any digits were a time | The address stays while the failure is shown, with *Try again*. A time has at least 13 digits. |

**Rejected.** For U508, moving the view to the shown version's time: a time in a gap between versions must show the grid at that time (U204).

**Tests.** `tests/console/test_past_views.py`. A broken order link is in `test_switching_orders.py`.

**Cost.** "As known now" for a typed time requests two past states instead of one, concurrently.
