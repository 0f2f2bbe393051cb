# U1: signing out failed silently

**Found by** an independent, model-run test of the console in a browser. With the page's own API node down, another tab still logged crew
reports 20 s later.

**Cause.** The request went only to the page's origin, without a timeout, and its error was dropped.

**Fix.** It uses the session's credential and fails over like every other request. The page leaves only after a confirmation, and otherwise
says that the person is still signed in.

**Test.** `test_sign_out_ends_the_session_through_another_node_or_says_that_it_has_not` in tests/console/test_truthfulness.py.

**Cost.** None known.
