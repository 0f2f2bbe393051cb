# A normally open switch, a transformer's loading, and models of earlier importers (Y213)

**An open switch could not close.** pandapower's bus-bus switch became a branch that is open at both ends. Its one status sensor then closed only its own end,
so the breaker was `closed`, `observed`, with a flow of 0 and sigma 0, and a neighbouring line had 1.50 +- 0.03 MW for a true 3.82.

- Opening only the from end at import fails for a sensor at the to end. The rule needs the sensor list, so it runs once both files are read: an open
  switch or coupler with a status sensor at one end is closed at the other. That covers power-grid-model's links and MATPOWER's zero-impedance branches too.
- The same rule for lines was rejected. `in_service=False` beside a closed breaker is what a line with open disconnectors looks like, and `runpp` gives it no flow.
  The import names such branches.

**A transformer's overload was missed.** `trafo_loading` was dropped as a solver option, and its default is `current`: 98.2% for 104.3%. One `rating_voltage_pu`
for each branch was not enough, because the windings' rated voltages differ from their buses' by different factors (115/110 and 22/20 differ by 5%). So there is an
optional column for the to end. The star end of a three-winding transformer has 0, no limit: its current differs from the terminal's by the tap ratio.

**Stored models keep the old meaning.** `Grid.importer_revision` records which importers read the file, and `cluster status` asks for `model apply` while it is old.
Kept outside the content hash, the mark could not be cleared when the new import gives the same arrays, since `model apply` then changes nothing. A key in the
metadata store would need its own backup and restore. Inside the hash, a new revision is an ordinary model change. Revision 0 is not stored, so old hashes hold.

The changelog of 0.4.0 forbade model changes and accepted losses during a rolling upgrade, and nothing enforced that. Both now ask every node for its release.
