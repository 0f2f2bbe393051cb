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

## Zeros with closed statuses

They passed as an unreported trip if the supplying bus's load was unmetered. The supply now also contradicts a flow's step to exactly 0
without a reported opening, until that reading changes. The test is in `tests/estimation/test_input_cards.py`.

## A failover before the supply is scanned

The new worker had no step of the ended flow. It now uses the one in the checkpoint, if its first readings of the supply precede that step.
A first version without that condition distrusted a correct gateway with scanned statuses. The test is in the same file.

## Open

`tests/known_bugs/test_dead_busbars.py` has a test for each.

- Instance 371006 has a false past state. The restarted gateway's bus had no flow beyond the noise, so the readings are those of a
  real de-energization. Instance 371018, once reported with it, holds before and after this fix.
- With staggered scans, false values last until the card's other readings and the supply are scanned.
- A load of 2 MW is too small for its supply to step.
- A failover loses the test if a supplying flow was scanned after the ended flow's last nonzero reading.
- A card with under 30% of its gateway's points that fails during an outage hides the restoration. The rule of
  [X52](X52-restoration-of-reduced-load.md) would cover it, but then each unmetered load step would withhold a real outage in any substation.
