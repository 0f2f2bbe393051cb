# X31: a failed input card showed a live busbar as dead

**Found.** An independent, model-run test of the estimator fixes.
One busbar's points read 0 and open, while the gateway's others continued.

**Cause.** The fix of X21 let a gateway confirm its own zeros.

**Fix.** That fix is undone, because a false de-energization is worse than unknown values.

**Test.** tests/estimation/test_input_cards.py.

**Cost.** The whole gateway is distrusted. The cluster case has no false value, but rejects its 14 analog sensors, of which 7 are correct.

## A card with few of the gateway's points

**Found** by random card failures (seeds from 410000), also before the fixes of X21. With under 30% of zeros no gateway was suspected, so
the busbar was `de-energized, observed` without end.

**Fix.** A gateway with a zero voltage is also suspected if it has reported an opening, and the flows that supplied the branch have been
read again without a step (`network/supply_steps.py`). For an unmetered coupler, the flows that have ended beyond it bound its own.
Of 80 card failures, 16 had a false value for over 1 s before, and 11 after.

**Test.** `tests/estimation/test_input_cards.py`.

**Open** (`tests/known_bugs/test_dead_busbars.py` has the first two).

- A card that reads zeros while the statuses stay closed passes as an unreported trip, if the supplying bus's load is unmetered.
- Instance 371006 has a false past state. The restarted gateway's bus had no flow beyond the noise, so the readings are those of a
  real de-energization. Instance 371018, once reported with it, holds before and after this fix.
- Of the 11 cases, nine last up to 5 s, most of them with staggered scans. One with a load of 2 MW lasts 15 s, and one lasts to the end,
  with a failover before the supplying flows were scanned.
