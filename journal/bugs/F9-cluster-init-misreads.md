# F9: `cluster init` misread hosts and sensor files

**Found by** an independent, model-run test of model files and exports. Commas in a hosts file put all three replicas on one host, and a
space in a domain made hosts that do not exist. Skipped sensors and misspelled optional columns went unreported.

**Cause.** Everything after `@` was the domain, unchecked. `--hosts` was also split at spaces. The command dropped the importers' notes. The
test for a similar header needed an underscore.

**Fix.** A domain with `@`, a comma or a semicolon is refused, and so is an ambiguous list without commas. The notes are printed. An
optional header that differs only in punctuation or case is read; one with a prefix, another unit or a misspelling is refused.

**Test.** The tests of `cluster init` and of headers in tests/model/test_silent_misreads.py.

**Cost.** A sensor file with an unrelated column such as `deadband_note`, and no `deadband`, is refused with a message.
