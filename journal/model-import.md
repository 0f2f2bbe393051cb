# Reading users' models

**Problem.** A misread model gives wrong values with good labels, and model files come from outside.

**MATPOWER.** The first parser read only the literal matrices. That is wrong for the 23 bundled distribution cases that
convert kW to MW, and mostly ohms to per unit, in statements after the matrices. Refusing them loses the best-known
feeders, and running MATLAB or Octave executes the file. The parser now evaluates a small arithmetic subset and refuses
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
