# Z41 to Z46: what-ifs were wrong for less common elements

**Found by** an independent, model-run test of the clients. No result had a warning.

| | How it showed | Cause | Fix |
|---|---|---|---|
| Z41 | Losing the only running unit lost 0 MW of 80 | A reference bus whose unit is out of service became an external grid | Only if its island has no other source |
| Z42 | A line at 161% showed 0 MW | A standby external grid that is observed online could not absorb power | Its bus becomes a slack bus |
| Z43 | Parallel couplers without a load carried +60 and -60 MW | The difference from an equal split was a constant offset | Its circulating part scales with the couplers' flow |
| Z44 | A 20 MW unit delivered 60 MW to a pump | Only loads were shed | Consuming units are shed first |
| Z45 | 30 MW beside a discharging battery counted as 1.9 MW lost, and a dispatchable load as 0 | Only a bus's net load counted | The model lists loads of both signs, and consuming units count |
| Z46 | 0.877 pu was missed | Capability curves were not read | They are evaluated at the scheduled power, as in `runpp` |

**Limits.** The scaling is exact for parallel couplers, and an approximation in a ring whose flows change unevenly. Partial shedding still
applies to a bus's net load.

**Test.** One for each, in tests/whatif/test_special_elements.py.

**Cost.** Not measured. For Z45's storage and Z46, a model that was imported earlier needs `gridtwin model apply` with its file.
