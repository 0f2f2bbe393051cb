# Z35 to Z37: faults in the fixes of Z23, Z34 and Z21

**Found by** an independent, model-run test of those fixes, before any release had them.

| | How it showed | Cause | Fix |
|---|---|---|---|
| Z35 | A battery's 5 MW started a retired 200 MW unit, which hid a blackout | Storage is a load in the model, and a load was taken never to export | No unit starts beside a load, and a started one has no reserve |
| Z36 | Z34 remained beside a unit without reactive limits | That unit could explain any Q | It explains at most as many Mvar as its scheduled MW |
| Z37 | A coupled unit stayed at its reactive limit | Only the voltage released it, and the other unit held that | It is released when its share is within the limit |

**Second fix of Z35.** The model did not show storage without a schedule beside a running unit, so it still started a retired one.
`Grid.dependent_loads` now lists the loads of such a bus. A model that was imported earlier needs `gridtwin model apply` with its file.

**Test.** tests/whatif/test_unit_outputs.py, the tests with `starts_no` and
`test_a_coupled_unit_leaves_its_limit_when_the_other_unit_is_relieved`; tests/whatif/test_voltage_response.py,
`test_the_version_corrects_the_source_voltage_of_an_extended_ward`.

**Cost.** Not measured.
