# F8: five kinds of model file were misread without a message

**Found by** an independent, model-run test of model files and exports. Inferred voltages were up to 0.1 pu off.

**Cause.** One each. Parsing ended at the first nested function. Only three spellings of DC tables were refused. A missing
`tap2_changer_type` was taken for a file before format 3. An impedance or transformer at an unused bus stayed connected, like a line.
power-grid-model's -128 for an unset tap was clipped to the range.

**Fix.** The parser skips other functions by counting blocks, and goes on with the main one. A pattern refuses the element tables of the
known extensions. The pandapower rules follow its source, `build_branch.py`, and include the windings of three-winding transformers. -128 is
null in every 8-bit attribute. `gridtwin estimate` also refuses a power-grid-model file without `--frequency-hz` if the frequency matters
(part of E20), and a measurement whose infinite `std_dev` was written as null is skipped.

**Rejected or failed.** Refusing every unknown numeric field of a MATPOWER case would be safer, but MATPOWER ignores them, and users keep
coordinates and costs there. A table of elements under a name that we do not know is still ignored, as MATPOWER does.

**Test.** tests/model/test_silent_misreads.py compares with each format's own library; MATLAB was not run.

**Cost.** Some files that were misread are now refused, and `gridtwin estimate` needs an option for files that it read at an assumed 50 Hz.
