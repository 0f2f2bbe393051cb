# A1: an observed 81 MW on a 50 MVA line raised no alarm

**Found.** An independent, model-run test of alarms. The line had MW meters only. Its loading was unknown, and neither
the alarms nor `/v1/violations` listed it.

**Cause.** The rule read only `loading_percent`, which is unknown if any of four flows is, or the voltage of a current
rating.

**Fix.** alarms/loadings.py computes a lower bound from the known flows, for both. It can raise an alarm and never ends
one. An unknown voltage counts as 1.2 pu. The bus's own limit was rejected for that: importers give limits as high as
the file says, and a limit is not a bound.

**Test.** tests/alarms/test_conditions.py: the tests of a known flow and of the bound of a current.

**Cost.** A new optional field, `is_lower_bound`. The alarm of a branch whose loading is never known does not end. Time
not measured.
