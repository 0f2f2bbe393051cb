# Audit records were lost with the disks of API nodes

- **Found by:** an earlier reading of the API (S23), and an independent, model-run test of backups, the archive and compaction (B14).
- **How it showed:** After both API nodes' disks were replaced in turn, the audit log and its next backup were empty. A node also never got the
  records of its downtime.
- **Cause:** A record was sent to the peers once. A backup replaced a node's earlier files with its present ones.
- **Fix:** Each data directory's files are a trail with a random ID. Every API node keeps copying all trails that a peer has, and a query merges them.
  A backup keeps each trail that it has ever seen.
- **Rejected:** Appending the missing records to a node's own file: a query relies on that file's order, and finding duplicates needs all of it.
- **Test:** `tests/archive/test_audit_copies.py`.
- **Cost:** Each API node stores a record once for every API node, and asks its peers every second. Not measured.
