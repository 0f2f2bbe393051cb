# S9: Parquet answers depended on the installed pyarrow

**Found by** an earlier review of P8. The file names the library's version, and the package allowed any from 27 on, so two nodes or two
installations could give other bytes for one answer.

**Cause.** Answers are stored as states and rendered on request.

**Fix.** The package requires exactly pyarrow 27.0.0, and a test holds the bytes that 0.3.0 wrote. A later release cannot upgrade pyarrow
without solving this another way.

**Rejected or failed.** pyarrow's Python writer has no option for `created_by`, and its encodings could change too. Storing rendered files
costs a copy for each format.

**Test.** `test_every_installation_writes_the_same_files` in tests/compatibility/test_export_bytes.py.

**Cost.** gridtwin cannot share an environment with a program that needs another pyarrow.
