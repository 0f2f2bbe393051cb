# Reading users' models

**Problem.** A misread model gives wrong values with good labels, and model files come from outside.

**MATPOWER.** The first parser read only the literal matrices. That is wrong for the 23 bundled distribution cases that
convert kW to MW, and mostly ohms to per unit, in statements after the matrices. Refusing them loses the best-known
feeders, and running MATLAB or Octave executes the file. The second parser evaluated a small arithmetic subset and refused
every other statement. All 78 bundled cases load and their power flows converge. ACTIVSg70k takes 1.2 s on a busy machine.

**pandapower.** Its loader imports the modules that a file names, so the tables are decoded as plain JSON and the
equivalent circuits are computed here. On 13 bundled networks (extended wards switched off) the voltages equal those of
pandapower's own power flow within 1.3e-7 per unit.

**MVA base.** pandapower's default base is 1 MVA, on which an ordinary 380 kV line is about 1e-5 per unit and would count
as a zero impedance. On 100 MVA, a 100 V test case has 1,000 per unit. Importers therefore choose the base: the largest
power of ten, at most 100 MVA, for which the median impedance is at most 0.5 per unit.

**Current phasors.** The estimator has current magnitudes but no current angles. Converting a phasor to P and Q at the
rated voltage would let an assumption determine a value, and a new sensor kind would touch every layer for three test
cases. `gridtwin estimate` instead iterates the conversion with the estimated voltage.

**CSV.** pyarrow parses the files. Its arrays are viewed through their buffers, because `to_numpy` imports pandas.
1.4M sensors take 1.7 s and their readings 1.5 s on a busy machine. Of 218 respelled copies of five sample files, none
crashed a reader. One ID in decomposed Unicode stayed a different ID, by design, and whole-number IDs such as `1.0` were
refused, which was fixed. 6,196 random mutations raised only errors that name the input.

**A possessive regular expression group** with a lookahead passed every test on Python 3.11.7 and failed to remove
MATLAB's `...` on 3.11.2. The patterns now use atomic groups.

**One gateway for a large grid** makes the grid one area. The plan was to split such a gateway, which would have changed
what "reported up to" means. It proved unnecessary: as one area, ACTIVSg25k took 2.7 CPU seconds and ACTIVSg70k 10 s and
1.8 GiB, from reading the files to the labelled state.

## Second round: reading each format by its own rules

**How we knew.** Twelve small files gave a wrong value or a refusal, although the bundled cases all passed. The bundled files
are written by a few programs, so they test little of a format.

**MATLAB.** The regular expressions and Python's `ast` were wrong in kind: they skipped what followed a comma, ran a function that
is never called, read `2^3^2` as 512 and `*` as an elementwise product, and ignored `return` and nested block comments.

| Option | Result |
|---|---|
| Refuse everything but literals and the unit conversions | Safe, but refuses `mpc.bus(:,3:4) = ...`, which users write daily |
| Run Octave | Executes the file, and is GPL |
| A parser and an interpreter of our own, about 850 lines | Chosen. White space between brackets and the two meanings of `'` need context, which is most of the parser. |

GNU Octave 10.3 served as the reference. It gives the same result for the 30 programs of `tests/model/test_matlab.py`, and the
same `bus`, `gen` and `branch` within 1e-14 for all 78 bundled cases. Plain literals bypass the tokenizer, so ACTIVSg70k is parsed in
1.3 s on a busy machine. `idx_brch` returns its columns out of order, and binds by position; the old table bound by name.

**pandapower.** Reading `convert_format`, `_init_runpp_options` and `build_branch` gave the list of options that change the
equations. Each is tested against `runpp`. Two guesses were wrong. The default temperature coefficient is 4e-3, not aluminium's
4.03e-3 (9e-6 per unit of voltage). And `loss_side="star"` does not put the losses at the star point: it drops them, and only the option
`trafo3w_losses` adds them there. We follow the code, because users compare with its results. One conversion is not followed:
3.x derives the type of an old tap changer from its steps and so loses `tap_phase_shifter`; we keep the old release's meaning.

**Frequency.** A power-grid-model file at 60 Hz cannot be told from one at 50 Hz, and an estimate without redundancy absorbs the
error (0.21 Mvar at a sigma of 0.011). Refusing every such file without the option would also refuse the library's own test
cases, which rely on its default. So a single estimate takes the default and says so, and a cluster's model needs the option.

**Invalid readings.** Skipping every unreadable row would turn a wrong date format into an empty estimate with exit status 0. One
fault in over 5% of the rows is therefore the file's. Dropping an unreadable breaker row would leave the position before it in
force, so it is kept as a flagged reading.

**Stray quotes.** Counting quotes does not work: two stray quotes are balanced and swallow the rows between them. Instead pyarrow's
row count is compared with the line count. If they differ, a quoted cell may continue only over lines that cannot be rows.

**Windows-1252** cannot be told from other code pages, so a name that is not UTF-8 is an error instead of a guess.

Of 204 respelled copies of five files, none crashed a reader. One was silently different: a line break inside an ID became a
space, and is now refused. Decomposed Unicode remains a different ID.
