# E5: a good gateway was blamed for crossed, reversed or mis-scaled sensors

**Found by** `python -m benchmarks.outside`: `crossed_bays` 8 (227 ± 6 MW for 350, for 8.3 s, with 24 good sensors rejected), and
`vt_ratio` 2 and 8. The third cause showed in the generated instance 300034.

**Causes.**

1. One wiring fault falsifies several readings, which confirm each other. The search priced them as independent faults. Their steps made
   the next gateway look unresponsive, which cost less, and discarding that gateway left the wrong readings unchecked.
2. A wrong voltage was blamed alone, although its transformer feeds the bus's power meters too.
3. A reversed reading was confirmed by its branch's losses or current, which agree with both directions. The check started at the
   reversed solution and stayed there, so -440 ± 4 MW was `observed` for 440 without end.

**Fix.** `explanations/alternatives.py` scores an exchange of two powers or meters, and a ratio error of a whole bus, on the corrected
readings. Neither needs a step, so the result outlasts the memory of steps. A reversed reading stays rejected while its negative fits too.

**Wrong guesses.** The first version skipped unresponsive gateways as evident failures, and so missed `crossed_bays` 8. Exchanges were
first tried only at one bus, and missed the two ends of a line at one gateway.

**Result.** The three cases pass, and `crossed_bays` 8 rejects no good sensor. On seeds 300 to 313, not used before, none of 56 cases of
`crossed_bays`, `vt_ratio`, `p_q_swapped` and `crossed_gateways` has a false value over 1 s.

**Undecidable.** A line feeds an unmetered bus, and only one of its ends has a P sensor. A load of 440 MW with a reversed sensor, and a
generation of 440 MW with a correct one, give the same readings of P, of Q at both ends and of the current. After a step between them
the flow is unknown. If the sensor was reversed from the start, nothing shows it.

**Tests.** `tests/estimation/test_connections.py` and `test_numerical_limits.py`.

**Cost.** Such a real reversal is unknown too. Up to 13 more points of coverage are lost in a case of `vt_ratio`. A conclusion takes 2 or
3 more solves for each cluster, and more for each candidate; the CPU time of two samples of 152 instances rose by 1 and 7%, on a shared
machine. In the second, the mean coverage is 0.9828 with `alternatives.py` and 0.9827 without it. The storm was not measured.
