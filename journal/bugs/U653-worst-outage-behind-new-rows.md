# U653: the N-1 list named a mild outage as the worst

**Found by** an independent, model-run test of `gridtwin demo --buses 100` in a real browser. Once, the list named 121% as "the worst of those listed", while an alarm had an outage with 227%. A second run of the demo did not show it; the test scripts the response.

**Cause.** New rows come first, and there can be more of them than the 30 that the page loads.

**Fix.** If the loaded rows do not settle the worst outage, the page loads those of the worst finding, and still lists 30. It searches at most 500, and says so if that is not all.

**Options.** A field for the worst outage in the API would need no second request, but also a change of the what-if nodes' messages.

**Test.** `test_the_worst_outage_is_named_although_new_rows_fill_the_first_page` fails on the previous bundle.

**Cost.** A second request of up to 500 rows every 3 s, only while the tab is open and new rows fill the list.
