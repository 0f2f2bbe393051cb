# U503, U504, U510 to U512, U515: the views ignored a line's bays

**Found by** an independent, model-run test in a real browser, on node-breaker grids.

| ID | How it showed | Fix |
|---|---|---|
| U503 | A line with open breakers read "no breaker, closed in the model". An order step that closed it was "closed already". | An end lists its bay's switches, and is open, closed or unknown by its paths. The step becomes one for each breaker. |
| U504 | A line that a what-if trips kept closed breakers, and was drawn as in service | It is drawn as out, and a dedicated bay's breaker opens |
| U510 | A dead transformer had solid conductors, and a disconnector was called a breaker | Hollow if both of its nodes are de-energized; the switch's own kind |
| U511 | Expired readings stayed "used". A metered bay had "no sensor". A switch without a sensor offered to suppress it. | Provenance applies each sensor's age limit. A dedicated bay's meter counts. Manual points are no sensors. |
| U512 | "147 buses lost" counted nodes, and 211% was "near" a pickup | Busbars are counted; flows above the pickup have their own list |
| U515 | `/v1/provenance` had no adjacent reading for most breakers | It follows the switches up to the busbars and the equipment |

**Cause.** The views took a branch end's position from the breaker on that end, and a switch's from the end that has its status.

**Fix.** `console/src/data/bays.ts` derives a bay once, for the inspector, diagrams, what-ifs and orders. `history/provenance.py` has its own, wider
search, since it needs meters and not isolators.

**Found on the way.** Provenance had no explanation for the reason `assumed`, so the request failed for every switch without a sensor or a crew report.

**Wrong guess.** The first test of expired readings asked a cluster, and got no reading at all: a scan keeps meters for 5 s unless the grid has one with a longer
limit. On such a plain grid the stale "used" came from the page, which now asks again as soon as the value turns unknown. That part has no test.

**Rejected.** Showing the breakers of a ring as open after a simulated trip. The simulation opens the line at its terminals and keeps the ring closed, so
those positions would contradict its flows.

**Still open.** Through the API, `open_branch` and `close_branch` act on the branch's terminals and not on its bays.

**Tests.** `tests/console/test_diagrams.py`, `test_imported_substation.py`, and `tests/history/test_provenance_sources.py`.

**Cost.** Not measured. A bay is searched when it is displayed, within one substation.
