# F502, F503, F506, F507, F516, K40, and the RAW parts of F504 and F509: RAW records were dropped or changed

**Found** by an independent, model-run review of public files and of pypowsybl's source, with inputs whose results came from pandapower.

**Symptoms.** A switched shunt had 0 Mvar for 24, and 5 for 30. System switching devices, correction tables, induction machines, distributed generation and
branches with a negative bus vanished. Status 0 in a substation and bus type 4 were ignored. `YQ` had the wrong sign. Voltage limits and `RATEB` were lost.
A swing unit with `QT` = `QB` held 1.0 pu. Version 34 was an "invalid file".

**Cause.** The importer took pypowsybl's network for the whole file, and the tests compared it only with pypowsybl's power flow, which shares the losses.

**Fix.** gridtwin parses RAW and RAWX itself (`raw_records.py`). It validates the records and gives pypowsybl a RAWX file with only what that converts whole (`raw_case.py`).
Then it matches every record with a row of the result, and sets the remaining values from the records (`raw_corrections.py`). A record without a row is an error.

That accounting, and reading the converter's source, showed more of the kind:

- pypowsybl discards a substation with all its switches, open ones too, if one terminal record is missing or its ID is padded differently. Padding is now ignored, and the rest is an error.
- Of two records with one ID it keeps the last. Public copies of the IEEE 57 and 118 bus cases lost 2 and 7 parallel branches that way. See [F651](F651-F652-raw-circuits-and-dc-voltage.md).
- A VSC line whose second converter controls the power always ran from the first to the second. A two-terminal line had no losses, and the power factor of its largest firing angle.
- Ratings were always currents, whatever `XFRRAT` and `NXFRAT` said. `WMOD` was ignored.
- An invalid record gave "not a valid case", without its name. ACTIVSg10k was refused for a reversed control band that gridtwin does not use.

**Options.** A converter without pypowsybl would have had to reproduce its IDs of nodes, switches and voltage levels, on which users' point lists depend. Rewriting the text in its own
version needs four writers; RAWX needs one, and gives version 34 for free. Its reader has two quirks: the quote character is detected in the title, and
JSON escapes are not decoded. Without a title every ID kept its quotes, which only the comparison below showed.

Status 0 cannot simply open a branch in a substation. Exporters also write it for a line whose breakers are open, and that line must return when they close.

**Check.** 244 public files of four repositories were imported with the old and the new code, and the grids compared column by column. The largest difference from the stored voltages,
in a power flow without reactive limits, fell from 0.092 to 0.030 pu on Texas2000, from 0.076 to 0.025 on a 240-bus WECC case, and from 0.060 to 0.007 on a case with admittance loads.
It rose from 0 to 0.009 on one whose units regulate their own bus by `IREG`, and now hold `VS` instead of the stored voltage. No file written by PSS/E 34 was among them.

**Test.** `tests/model/test_raw.py`, with values calculated by hand. All of it fails on 0.5.0.

**Cost.** Files that loaded with a record missing are refused: those with a multi-terminal DC line, a series FACTS or a GNE device in service, a repeated ID, an undefined bus or table, or an incomplete substation.
ACTIVSg70k takes 26 s for 25 s (one run each, on a busy machine). A shunt with both reactors and capacitors has other sizes at its steps.
