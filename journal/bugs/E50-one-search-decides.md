# E50, N210: one search gave an exact value, or ended a doubt for good

**Found** by a model-run check on a cluster (a closed breaker `inferred` open for 0.6 s), and by tracing failed replays.

| Case | Cause | Fix | Test |
|---|---|---|---|
| A flow of exactly 0 for 46 MW (N210, seeds 4 and 33) | One search concluded that a branch without an open report was open. No sigma covers the error of an exact zero. | `publication/inferred_openings.py` withholds its flows and positions for 0.75 s, and until a later search agrees | `test_slow_versions.py` |
| 53 MW for 5.3, without limit (seed 1201393) | A misscaled reading was confirmed by a solve that started at its value. That solve kept it, presumably at a second solution of the losses. | A tenth of the reading must not fit, as its negative already must not | `test_sensor_units.py` |
| A false flow beside a wrong reactance (seed 1201039) | A discarded current was the only sign of the error, and only a discarded angle started the protection | Both do | `test_hidden_faults.py` |

E50 itself has no reproduction. The first rule covers what was seen of it, an inferred opening that lasted under 0.75 s.

**Failed attempts.**

- Leaving the branch undecided in the conclusion itself lost the record that flows had shown it open, and a breaker was wrong for 5.03 s. The rule is therefore a last step that feeds nothing back.
- Requiring 0.75 s of searches to confirm a misscaled reading did not mend 1201393: the confirmation was no chance, and every search repeated it.

**Cost.** A trip with stuck statuses shows as unknown for about 1 s before it shows as open. Each confirmation of a misscaled reading takes one more solve.
A worker that takes over an area within that second does not know that the opening is new.
