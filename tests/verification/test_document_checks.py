import pytest

from gridtwin.verification.check_documents import check_csv_export
from gridtwin.verification.summary import Findings

HEADER = b"version,as_of,label,value\n"


@pytest.mark.parametrize(
    ("content", "expected_counts"),
    [
        (HEADER + b"7,2027-01-08T12:00:00Z,observed,1.0\n7,2027-01-08T12:00:00Z,unknown,\n", {}),
        (HEADER + b"7,2027-01-08T12:00:00Z,unknown,1.0\n", {"P4": 1}),
        (HEADER + b"6,2027-01-08T12:00:00Z,observed,1.0\n", {"P4": 1}),
        (HEADER, {"P4": 1}),
        (b"", {"P4": 1}),
    ],
)
def test_csv_export_needs_labelled_rows_of_its_version(content, expected_counts):
    findings = Findings()
    check_csv_export(content, 7, "the export", findings)
    assert findings.violation_counts == expected_counts
