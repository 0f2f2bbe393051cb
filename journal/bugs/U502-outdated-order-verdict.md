# U502, U505, U506: an order's verdict looked current, complete or absent

**Found by** an independent, model-run test in a real browser. "Every step passes" stayed after a trip had made the order black out a substation (U502), and was shown beside a what-if that
the check did not include (U505). From 8 steps on, the verdict was above the view, so only passing steps were visible (U506).

**Cause.** The page stopped asking once the job was done, although the job's `warnings` keep changing. The verdict had no state but the result's.

**Fix.** `views/OrderVerdict.tsx` polls the warnings with the hook that what-ifs use. The present tense needs all of: an answer within the
staleness limit, a current live version, no warning but the one about age, and no displayed what-if. Otherwise the verdict says why it is in doubt, and
each step reads "passed then". The verdict sticks to the top of the panel, and the first failed step is scrolled into view.

**Options.** Checking again by itself would write an audit entry and occupy a worker for each change anywhere in the grid. Treating only the
warning about topology as a change would fail open for a new kind of warning, so every warning but the age counts.

**Tests.** `tests/console/test_switching_orders.py`, the tests that name these IDs, and the one that loses an API node.

**Cost.** One request in 3 s while a verdict is displayed. Any change in the grid puts a verdict in doubt, however far away it is.
A change of load alone raises no warning; the verdict gives its age.
