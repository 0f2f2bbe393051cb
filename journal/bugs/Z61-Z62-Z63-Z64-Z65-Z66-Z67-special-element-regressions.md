# Z61 to Z67: faults in the fixes of Z38 and Z41 to Z48

**Found by** an independent, model-run test of those fixes, before any release had them.

| | How it showed | Cause | Fix |
|---|---|---|---|
| Z61 | A radial coupler's flow tripped two parallel ones | One factor scaled all couplers of a node | One factor for each biconnected component |
| Z62 | A false blackout beside 151 MW from a unit that the model has out of service | No unit started at a slack bus | It starts where the bus is no external grid |
| Z63 | A bus that drew nothing lost 50 MW, without a caveat | Load and storage were taken near their schedules | The result warns. The readings are the same if both are off. |
| Z64 | A pump with a rating was not counted as lost | Only units without capacity counted | Every consuming unit counts |
| Z65 | A file that `runpp` solves was refused | Leakage ratios were always required | Only in a T model with a magnetizing branch |
| Z66 | Back from an earlier model's version opened another live substation | Only links to stored versions were resolved again | Live links are too |
| Z67 | 0.894 pu was missed | A capability curve was evaluated at the schedule | The model stores the curve, and a what-if evaluates it at the version's output |

**The rest of Z64.** An islanded pump with a rating kept its island energized. The fix of Z76 covers it.

**The rest of Z63.** No reading can tell the two states apart, so the main cascade keeps the schedules. The lighter variant now omits the load that
storage supplies, so `outcome_range` covers both. The tests are in tests/whatif/test_ambiguous_inputs.py.

**Test.** tests/whatif/test_special_elements.py and tests/console/test_model_differences.py.

**Cost.** Not measured.
