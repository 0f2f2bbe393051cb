# U3: commands looked done when they were not

**Found by** an independent, model-run test of the console in a browser. A form closed as on success when its alarm recurred, or when the
server changed nothing. A failure cleared the draft, or was lost with its form.

**Cause.** The page ignored which alarms a command had changed, unmounted the form while it was sent, and kept errors only in the form.

**Fix.** A command fails unless each alarm was changed or is already as requested. The form stays mounted. If it has gone, the page's banner
shows its error, or says that its draft was not sent.

**Rejected or failed.** An empty response alone is no failure: a hedged request can be answered by the node that came second.

**Test.** `test_shelving_that_has_no_effect_says_so_and_keeps_its_draft` and `test_failed_crew_report_is_announced_after_its_form_has_gone`
in tests/console/test_truthfulness.py.

**Cost.** None known.
