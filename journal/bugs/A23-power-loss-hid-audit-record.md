# A23: NUL bytes after a synced audit record hid it

**Found by** a reading of the code in an independent, model-run test of the core. It was reproduced on a file, not with a power loss.

**Symptom.** The last synced record counted as damaged, so a query omitted it unless another node had a copy.

**Cause.** A record has only a leading newline. If a power loss leaves NUL bytes for the next record, they join its line.

**Fix.** A NUL byte after a closing brace ends a line. JSON contains none.

**Test.** `test_audit_file_with_a_torn_line_keeps_its_other_records`.

**Cost.** One more pass over each file that a query reads.
