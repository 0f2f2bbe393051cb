# U4: a what-if gave an all-clear between its steps

**Found by** an independent, model-run test of the console in a browser. Grid showed no violation while the next line was tripping on
overload.

**Cause.** A result has flows only for its last step, and the lists and the Loading layer used the version's.

**Fix.** Between steps the list names what protection does next and gives no count, and the Loading layer draws loadings as unknown.

**Rejected or failed.** Storing flows for every step would multiply a result's size by up to 200.

**Test.** `test_what_if_gives_no_all_clear_between_steps` in tests/console/test_truthfulness.py.

**Cost.** None known.
