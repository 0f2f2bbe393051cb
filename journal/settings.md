# Taps, shunt steps and generator status

**Problem.** The model fixed every tap, shunt and generator status. A what-if dispatched from a generator that the version showed at
0 MW, and a reported tap position had no way into the estimate.

## Representation

| Question | Options | Choice and reason |
|---|---|---|
| Tap model | A formula (step size, side, type), or a table of the branch's parameters | A table. pandapower alone has four changer types, characteristic tables and splines, and power-grid-model interpolates impedances. Each importer runs its ordinary conversion once for each position, so the estimator knows no format. |
| Readings | A new discrete path like that of breakers, or analog readings | Analog, with a sigma of 0.01. The wire format, the log, compaction, expiry and voting needed no change. |
| Published rows | One for each tap, shunt and generator, or only those with a sensor or a finding | Sparse. Parameters that the estimator finds need rows too, and an area without settings keeps its bytes. |
| Field units | Convert on arrival, or in fusion | In fusion: a stored reading stays what the gateway sent, and survives a corrected base voltage. |

power-grid-model's three-winding transformer referred its star point to the tapped first winding, so a tap changed all three
branches. Referring it to the nominal tap gives the same terminal behaviour, and one branch that changes.

## Testing a report

A first idea was to test a tap on the published state. That cannot work: the estimate satisfies the reported ratio by construction.
The report is instead the nominal value of the estimator's tap, shift and shunt hypotheses, and an accepted correction is rounded to
the one position within 4 sigma. Generators need no hypothesis, because injections are free: their status is compared with the
published injection plus the scheduled load.

The end-to-end test found two faults that random instances of unreported steps had not:

- A phase shifter at 0 degrees and a shunt at step 0 had no hypothesis, because the model showed neither. A stuck shifter was
  explained by two impedances, 14 good power sensors were rejected, and the false injection refuted a right generator status.
- At a bus without load, a Q sensor and the zero injection say the same. Each hid the other's residual, so the shunt's predicted gain
  was 0, and an impedance won with a false value for 8.4 s. The gain is now that of both rows together. The conclusion had also dropped the
  shunt's variance from the reading, which gave 13.7 Mvar for 18.

## Results

`PYTHONPATH=. python experiments/measure_settings.py 240` replays 40 instances of each fault, with all timings, and compares the last
version with the truth. Of 6,070 settings with a right sensor, one was unknown and none was wrong or in conflict.

| Stuck sensor, 40 each | Inferred, right | Unknown | Still as reported |
|---|---|---|---|
| Tap | 14 | 22 | 4 |
| Capacitor | 4 | 17 | 19 |
| Generator | 13 | 22 | 5 |

Before the hypotheses existed, all 10 stuck taps and all 10 stuck capacitors of a smaller run stayed as reported. Each of the 4 taps
has a terminal without a voltage sensor, and the 19 capacitors are at buses with a load and no usable Q reading. The generators have an
unknown injection, or an output that their bus's load can hide (48 MW beside 113 MW). These capacitors and generators are flagged
`critical`. The taps are not: that needs the redundancy of the branch's equation, which only a search computes.

33 of the 240 instances fail one of the replay's checks of the estimate (false values, past states or coverage), 17 of them with
right sensors. Their causes have not been analysed.

An area with 40 settings spends 18 us reading them, 136 us labelling them and 31 us encoding them in each attempt, on a busy machine.
Without settings these steps are skipped. The labels are NumPy calls on short arrays, and would gain most from a kernel.
