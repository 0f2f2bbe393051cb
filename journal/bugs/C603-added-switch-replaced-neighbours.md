# C603: adding a switch replaced its neighbours

**Found.** An independent, model-run test of model changes. A bypass disconnector was added to a bay of an XIIDM model. The bay's breaker lost its
doubt and its events, and its dead feeder was shown live.

**Cause.** A node is named after one of its elements, so the new switch gave it another bus ID. Branches were identified only by their end buses.

**Fix.** A branch keeps its key while it keeps its source ID, if each end keeps its bus or only changes to or from a bus that the change
adds or removes, in the same substation and at the same voltage. A switch that is connected to another existing node is still another switch.
A sensor's definition hashes its branch's ends and must never change, so `BranchKeys` keeps the initial ends where they differ. Stored models
without those columns keep their hashes. Naming nodes differently would have changed the IDs of every stored model.

Parallel circuits without source IDs had a similar fault: while their number stayed, they were matched in the order of their IDs, so replacing
one could give the survivor the other's key. They are now matched by impedance and sensors first.

**Test.** tests/rollout/test_source_ids.py, and the case `[0.1, 0.2]` to `[0.2, 0.3]` in tests/rollout/test_successor.py.

**Cost.** The inner node itself is still another bus, so its own series ends.
