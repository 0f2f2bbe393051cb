# U15: a sign-in link did nothing in a signed-out tab

**Found by** an independent, model-run test of the console in a browser. Its credential also stayed in the address bar.

**Cause.** Only a page that had started signed out listened for a new link.

**Fix.** The sign-in form always does.

**Test.** `test_link_signs_in_a_tab_that_another_has_signed_out` in tests/console/test_truthfulness.py.

**Cost.** None known.
