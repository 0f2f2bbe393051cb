# X20: A correct closed status stayed unknown beside an open far end

**Found by** a rerun of an independent, model-run test of the clients. The closed, fresh end of a branch with almost no charging
stayed `unknown, contradicted` for over 60 s. It was a regression of the fix of E3.

**Cause.** The flows showed the branch open before the far end's first report, which set `is_inferred_open` at both ends. Since E3, that
flag removes a closed report until the flows show the branch closed. The far end's report of `open` explained the opening, but did not clear the flag.

**Fix.** `network/reports.py` clears the flag of an end that reports closed unless the far end's last report was closed too.
That covers a far end that is open, has an expired report of `open`, or has never reported.

**Test.** `tests/estimation/test_switching_sequences.py`,
`test_an_opening_that_flows_show_before_the_far_ends_first_report_discredits_no_status`.
