# E16: bursts of noise (partly fixed)

**Found by** the generated instances. In 200894 a burst in one voltage passed as a tap: 1.043 ± 0.006 pu for 1.002, for 1.8 s.

**State.** That seed passes after the other fixes of this release, none of which aimed at it. Of 56 instances with only bursts (from seed
310000), none has a false value over 1 s, and 4 have a coverage under 95%.

**One mechanism.** In 350167 a load changes by 43 MW, and its next scan, 3.8 s after the last, is 21 MW off, apparently in a burst. The real
change explains the step, and the reading has almost no other check. It showed as -172 ± 2 MW for -150 for 1.3 s, once no search
widens its sigma any more. That depends on the searches' course: the case began to fail with
`explanations/alternatives.py`, and passes again after unrelated changes. No fix was attempted, so it can recur.

**The voltage.** 200894 still had a false value for 0.9 s, and for 1.4 s under a trial change of the alignment. The burst filter had recognized the
noise, so the reading had no step, and no protection level covered its error. A tap absorbed its residual. The sigmas now cover three times the
strongest noise of such a voltage at an estimated tap (`explanations/protection.py`). The seed has no false value, at the same coverage.

**Tests.** `tests/estimation/test_staggered_scans.py`. `tests/known_bugs/test_field_faults.py` shows the lost coverage.

**Since 0.5.0,** see the [final checks](../final-checks.md). Their tests replace the expected failures that are named here, except those of E1 and of coverage.
