# L3: paging through `/v1/audit` skipped requests

**Found.** An independent, model-run test of access control and limits. With `limit=5`, up to 16 of 66 records were on
no page.

**Cause.** A read stopped after `limit` records in the order of writing, while pages are ordered by the requests' start
times. Records with the time of a page's last one were skipped too.

**Fix.** Whole files are merged by time, until a full file has only records that are older than the page. A page
includes all records with the time of its last one.

**Test.** tests/api/test_access.py.

**Cost.** A query decodes one or two more files of 4 MiB for each trail, and a page can exceed `limit`. Not measured.
