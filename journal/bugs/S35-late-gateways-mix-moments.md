# S35: late gateways make a version mix moments

**Found by** benchmarks of 0.2.0. Before the extra lag rises, or beyond its limit of 1.5 s, sigmas are too small.

**Cause.** Readings from both sides of an event are fitted together.

**State.** Open. It is the mechanism of E10, whose file has what was tried; a step beside a late gateway now starts a search.

**Test.** The case E10 of tests/known_bugs/test_field_faults.py, expected to fail.

**Since 0.5.0,** its last generated instance, 460593, holds. See [lasting faults](../lasting-faults.md).
