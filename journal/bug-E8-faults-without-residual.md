# E8: faults without a residual (open)

**Found by** the generated instances 200905 (a reactance 30% off: -606 ± 13 MW for -765, 4.0 s) and 201627 (a load that the model lacks:
exactly 0 for -63 MW, 1.5 s).

**Diagnosis.** In both, no explanation within the margin contains the true fault. In 200905 the searches blame single sensors, and in
201627 nothing at that bus. The error is present for the whole run, and presumably counts only while a reading that is wrong for another
reason ends its exemption; that was not confirmed.

**Tried.** Solving the branches with the largest residuals as rivals of each cluster ([E7](bug-E7-wrong-connections.md)) changed neither
case. Covering a hidden fault at every unchecked branch and zero injection was not tried; [the protection
levels](protection-levels.md) have the cost of a wider reach.

**Test.** `tests/known_bugs/test_field_faults.py`.
