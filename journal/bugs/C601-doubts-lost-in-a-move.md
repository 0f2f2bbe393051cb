# C601: moving a substation to another area erased its doubts

**Found.** An independent, model-run test of model changes. A breaker had tripped with a stuck status, and was `contradicted`. After
`model apply` moved its substation to another area, it was `closed`, `observed` for good, and its dead feeder was at 1.03 pu.

**Cause.** States and checkpoints were handed over by area number, so the target area never saw the source's records. Some records
also had keys that a change replaces: a quantity's is its lowest sensor key, a dispute's that of the gateway's first sensor, and a
moved gateway's sensors all get new keys.

**Fix.** An area's handover is merged from every earlier area that had one of its buses, branches, breakers or gateways
(rollout/handovers.py). Sensors are matched by gateway ID and wire index, which a move keeps, and the records of quantities,
settings, disputes, flush intervals and rejections get the new keys. That also keeps them when a quantity's or gateway's first sensor is removed.

A version can refer to only one unread part for an area. So the generation that activates such a change solves nothing until it has read
the sources (pipeline/moved_elements.py). If it cannot, the activation fails and the old model stays. Storing several references
would have changed the format of parts.

**Test.** tests/rollout/test_handovers.py, and test_moved_doubts.py for the worker.

**Cost.** A worker whose area gains elements reads their earlier parts before the model's first version. Not measured at full size.
