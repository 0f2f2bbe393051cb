# H1: a past state kept a false value that its replayed readings contradicted

**Found.** An independent, model-run test of history. A flow meter read 20 MW too much while the gateway that checks it
had no link. After the replay, 20 of 20 past states had 44.8 ± 0.39 MW for 25.1.

**Cause.** Currents were never compared with the base. Other readings refuted it only if the estimate adopted them, so
an estimate that distrusted both sides lost the merge. Nothing told a late reading from one that the base had
discounted.

**Fix.** A second scan builds the frames at T inside the base's cuts (history/comparison.py). An unseen reading that
contradicts the base, and that no later version shows, makes it obsolete whatever the estimate concludes. So does
differing evidence from a source that the base lacked as in an outage, within three branches. Currents are compared too.
With slow scans, earlier frames date the operations and changes of settings that the base's checkpoint lacks; without
that, a late tap report brought back V14.

**Failed attempts.** A source first counted as lacking after 2.35 s, and whether or not its readings mattered. Flushes
of 2 s then exempted regions from the test against the versions, and 2 more of 200 random instances had an error. Making
only the source's own bus obsolete left the false voltages behind a tap changer.

**Left.** A late angle refutes nothing, because islands turn. For late readings with slow scans, see
[E4](E4-false-values-in-past-states.md).

**Test.** tests/history/test_late_readings.py, `test_replayed_readings_refute_a_false_value_of_the_versions` and
`test_older_scans_do_not_refute_a_change_that_was_reported_late`.

**Cost.** One more scan for each state, of the areas whose readings differ from the base. With slow scans, one for each
4.5 s of the longest reading age, and five for each late change of a setting. In 1,400 past states of 200 random
instances (seeds 0 on), one instance had an error before and after, the share of unknown flows fell from 0.052 to 0.050,
and the CPU time was the same. In four states of a storm replay (38,000 buses, 1.5M readings/s), 17 to 100 of 300 areas
were scanned twice, and 660 to 3,060 buses were estimated instead of 500 to 680. The time on a cluster was not measured.
