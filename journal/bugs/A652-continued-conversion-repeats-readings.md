# A652: a continued `log convert` wrote readings twice

- **Found by:** an independent, model-run test of the fixes of A510 and A606.
- **How it showed:** A backup was converted, a restored cluster began a new chain in that location, and the conversion was continued. The output had 47,417 rows, and that of a single run 44,988.
- **Cause:** The new chain has the same entries in segments with other bounds. A segment was compared only with the outputs of those that precede it in the order of their names.
- **Fix:** The command first reads the range of entries of every existing output, and omits those from each new one. That also covers outputs whose source is gone.
- **Test:** The test marked A652 in `tests/compaction/test_lifecycle.py`.
- **Cost:** A run reads the index of every output.
