# W653: a what-if closed an earthing switch onto a live line, and reported nothing

**Found by** a model-run review of the fix that taught switching orders about earths.

**How it showed.** Closing an earthing switch on a live line, or a breaker onto an earthed line, gave a result without a loss, a violation or a warning.

**Cause.** Only orders looked at the model's earths. For a what-if, the earthed contact was an empty node.

**Fix.** Both use `find_earths`. A what-if whose actions energize an earth has `cannot_answer`, which names the short circuit. A warning beside numbers was rejected:
fault currents and the protection that clears them are not simulated, so every number would be false. RAW, MATPOWER and pandapower files cannot describe an earthing switch, so their importers have nothing to read.

**Test.** `test_a_what_if_that_joins_a_source_to_earth_has_no_numbers` in `tests/contingency/test_earthing.py`, which fails without the fix.
