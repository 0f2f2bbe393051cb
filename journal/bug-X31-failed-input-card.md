# X31: a failed input card showed a live busbar as dead

**Found.** An independent, model-run test of the estimator fixes.
One busbar's points read 0 and open, while the gateway's others continued.

**Cause.** The fix of X21 let a gateway confirm its own zeros.

**Fix.** That fix is undone, because a false de-energization is worse than unknown values.

**Test.** tests/estimation/test_input_cards.py.

**Cost.** X21 is open again.
