# F651, F652: public IEEE cases were refused, and a DC line's RCOMP was ignored

**Found by** an independent, model-run test of public files, and a comparison with the format's description.

**F651.** [The new reader](F502-F507-K40-raw-records.md) refused repeated IDs, and so public copies of the IEEE 57 and 118 bus cases, which 0.5.0 had loaded without
2 and 7 branches. Their stored solutions show that the records are parallel circuits:

| Spread of the power flow's angles from the stored ones | Last record only (0.5.0) | All records |
|---|---|---|
| IEEE 57 | 4.7° | 0.0001° |
| IEEE 118 | 13.9° | 0.2° |

Branches and DC lines with a repeated ID are now all modelled, and the import names each. The last keeps its ID, as in 0.5.0, so point lists stay valid.
A repeated load, unit or shunt is still an error, and so is a repeated circuit in a substation, whose terminal records would be ambiguous.

**Cost.** A record that was copied by mistake becomes a second circuit, with only that report.

**F652.** `VSCHD` was taken for the inverter's voltage. It is that plus the drop across `RCOMP`, and so the rectifier's if `RCOMP` equals `RDC`.
A line at 1,000 A, 500 kV and 20 ohms drew 520 MW for 500.

**Tests.** `test_parallel_branches_with_one_circuit_id_are_all_modelled` and `test_dc_voltage_is_scheduled_behind_the_compounding_resistance` in `tests/model/test_raw.py`.
