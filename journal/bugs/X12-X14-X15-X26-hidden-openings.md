# X12, X14, X15, X26: The doubt about a hidden opening was lost, never began, or never ended

**Found by** an independent, model-run test of the fixes of E3. An unmetered line between unmetered loads trips with both statuses stuck.
The estimate keeps it closed, and invents its flow and both injections.

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| X12 | After a failover the line was closed again, without end. An outage of the gateways nearby did the same. | The doubt passed only from one conclusion to the next. | The suspected buses are kept until an estimate refutes the opening, and are in the checkpoint. So are the changes that await a search. |
| X15 | Without slow sensors the line was never doubted. | Only a search tests for this, and nothing leaves a residual. | A change of an unmetered injection beside such a line requests a search. |
| X14 | A regression: an unrelated step left a closed line unknown while two loads differed from their schedules. | Any step nearby began the doubt. | The injections must have moved by the line's flow since an estimate from before the step. |
| X26 | One unmetered load stepped, or a generator tripped, and closed breakers nearby stayed unknown. | Any departure of about a branch's flow counted, even if its opening would move no injection. | The region is solved with the branch open. The injections must then fit their schedules better. |

**Failed attempt.** A checkpoint with only the concluded suspicions lost a trip that the last version before the failover had already estimated.

**Test.** `tests/estimation/test_hidden_openings.py`.

**Cost.** One more kernel for each area and version, and a search for each step of such an injection. Of 136 instances from the seeds 370000
and 371000, three had a lower coverage (at worst 0.922 for 0.950), and none a longer error. CPU time did not grow.

**Left.** The loads must be near their schedules before the trip. Without slow sensors, an area that has none of the changed injections does not search.

## An undetermined flow ended the doubt

**Found by** an independent, model-run comparison of two commits. The doubt lapsed for 10 s, with 153 ± 0.7 MW on the open line.

**Cause.** A neighbouring gateway's readings were missing from one search. The line's flow was then uncertain by 285 MW, so no departure was evident.

**Fix.** A flow that is too uncertain to confirm its breakers ends no doubt that the injections have raised.

**Failed attempt.** Applying that to every suspected bus left correct breakers unknown after a load step (seed 410228).

**Test.** `test_a_hidden_opening_stays_doubted_while_its_flow_is_undetermined`. **Cost.** Not measured.
