# Z71 to Z74 and Z76: units' outputs and limits in what-ifs

**Found by** an independent, model-run test of the fixes of Z61 to Z67. Z71 and Z72 were regressions of those fixes, in no release.

| | How it showed | Cause | Fix |
|---|---|---|---|
| Z71 | A false or a missed collapse when a unit took over an island | Its capability curve was evaluated only at the version's output | It is evaluated after each redispatch |
| Z72 | A station without load lost 53 MW | An idle reversible unit shared its neighbour's shortfall | It consumes only after the others reach their minimum |
| Z74 | Losing the only running unit lost nothing | A started unit was no source, so the idle reference bus became an external grid | Started units count |
| Z76 | A pump with a rating covered a deficit by generating | Its rating was a reserve | A consuming unit that is scheduled at its largest consumption neither reverses nor supplies an island |

**Rejected for Z76.** Excluding every consuming unit: a battery that charges a little could no longer supply its island.

**Unchanged.** A slack unit with a finite capacity counts as load while it absorbs power, because it can be a pump.

**Z73.** A plant that was scheduled at 80 MW and drew 3 MW lost 83 MW, or supplied an island with a reserve that it did not have: `divide_injections`
kept the schedule and assumed a load. The units of a bus that draws more than its scheduled load, but at most 20% of their schedules, now have neither
output nor reserve. The readings also fit an unscheduled load of 83 MW, so on either side of that limit a variant takes the other division.
The tests are in tests/whatif/test_ambiguous_inputs.py.

**Test.** tests/whatif/test_special_elements.py.

**Cost.** Not measured.
