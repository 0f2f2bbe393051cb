# A605: a loss that one centre accepts ends crew reports at the other

- **Found by:** an independent, model-run test of the administrator's tools.
- **How it showed:** North was restored with `--accept-loss`, and its withdrawal of a doubtful report was copied to south, which had lost nothing. By reading, it also ended newer reports at south, which the command had not listed.
- **Cause:** It was an ordinary withdrawal, dated at the end of the loss.
- **Fix:** It applies from that time, but ranks directly after the report that it names, so a newer one stays. The withdrawal of a returning sensor's override in a model change had the same fault, and gets the same record.
- **Not fixed:** The listed reports still end at both centres. The lost entry can be a withdrawal that was confirmed but not yet copied, so the partner does not know that the report holds, and nothing records which entries it had.
- **Test:** The test marked A605 in `tests/centres/test_override_log.py`.
- **Cost:** None.
