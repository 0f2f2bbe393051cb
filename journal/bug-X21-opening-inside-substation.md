# X21: An opening inside a substation counted as a failure of its gateway

**Found by** an independent, model-run test of the estimator on a cluster, with correct telemetry. One gateway had two busbars. The
coupler opened, and the dead busbar's meters read exactly 0. Then 25 correct sensors stayed rejected, both busbars and the coupler were
unknown, and no `loss_of_supply` alarm was raised.

**Cause.** A zero voltage and 30% of zeros mark a restarted gateway. [F2](bug-F2-dead-busbar-fails-gateway.md) exempts the zeros that
another gateway's statuses explain, and no other gateway sees a coupler or a transformer inside a substation.

**Open.** The attempt below was undone, because it caused [X31](bug-X31-failed-input-card.md). The next one should also require a step
in a supplying flow. Its test is in `tests/known_bugs/test_dead_busbars.py`.

**Attempt.** A gateway that has measured a voltage or a power since its latest step to zero has not restarted, so its own statuses count
(`explanations/hypotheses.py`). A repeated reading, or one that has just stepped from zero, is no such evidence.

**Wrong guess.** The first version regarded a zero without a known step as old. A new estimator would then have trusted a gateway
halfway through a restart. Such a zero now dates from its first reading.

**Test.** `tests/estimation/test_dead_buses.py`. The cluster case holds, with both alarms.

**Cost.** Not timed. Until the gateway's next live reading, it is still distrusted.

Forty instances with a restarted gateway (`--networks held_out --faults reboot_zeros_and_open,reboot_zeros --fault-counts 1`, from seed
371000) have the same failures and coverage before and after. Two of them give wrong answers, and were not diagnosed: 371018 has a false
value for 4.1 s, and 371006 a false past state.
