# X46: a false `open` of a branch's only sensor gives a flow of exactly 0

**Found by** an independent, model-run test of the estimator's fixes, on a cluster.
A coupler had one status and no meter, and both its buses were unmetered. It was `open, observed` for 5 s. Then the status was
rejected, but the flow stayed 0 for a true 34 MW.

**Cause.** The label disputes an opening that leaves live readings without a source, but the branch's model still follows the
report. No residual starts a search.

**Failed attempts.** Treating an end without a sensor as unreported in `find_impossible_openings` changed nothing, because the search
lets the report stand. Voiding that report in the conclusion freed the flow only at the next search, 11 s after the fault. An area
must also request a search when an island loses its source. Neither change was kept.

**Fix.** While the opening is disputed, the branch's unmetered flows and its buses' unmetered injections are unknown. An area now
also knows that the far bus of its tie has no source. An unconfirmed opening that isolates a live bus is withheld at once.
Freeing the flow in the model was not chosen: a frozen voltage would then show a dead bus as live.

**Test.** `tests/estimation/test_input_cards.py`.

**Limit,** by reading. The solve still uses a flow of 0, which can falsify an unmetered flow further upstream.
