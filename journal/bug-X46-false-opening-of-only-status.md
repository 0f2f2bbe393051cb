# X46: a false `open` of a branch's only sensor gives a flow of exactly 0 (open)

**Found by** an independent, model-run test of the estimator's fixes, on a cluster.
A coupler had one status and no meter, and both its buses were unmetered. It was `open, observed` for 5 s. Then the status was
rejected, but the flow stayed 0 for a true 34 MW.

**Cause.** The label disputes an opening that leaves live readings without a source, but the branch's model still follows the
report. No residual starts a search.

**Failed attempts.** Treating an end without a sensor as unreported in `find_impossible_openings` changed nothing, because the search
lets the report stand. Voiding that report in the conclusion freed the flow only at the next search, 11 s after the fault. An area
must also request a search when an island loses its source. Neither change was kept.

**Test.** `tests/known_bugs/test_dead_busbars.py`.
