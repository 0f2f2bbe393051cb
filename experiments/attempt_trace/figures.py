"""Prints the figures of a benchmark report that concern an attempt's speed."""

import json
import re
import sys
from pathlib import Path

PATTERN = (
    r"^(breaker_)?freshness_p|freshness_tail|^stage|^role_[a-z]+_cores|server_(cores|memory_gib)|stolen|gap|^version_count"
    r"|^error_ratio|^coverage|false_value_max|wrong_.*max|violation_count"
    r"|history_p95|first_version_p99|version_age_p|three_sigma_fraction$"
)
report = json.loads(Path(sys.argv[1]).read_text())
for key, value in report.items():
    if re.search(PATTERN, key) and value is not None:
        print(re.sub(r"_ms|^stage_|^role_|ness", "", key) + f"={value:.4g}", end=" ")
print()
for key in sys.argv[2:]:
    print(report.get(key))
