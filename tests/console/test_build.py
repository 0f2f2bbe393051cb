"""The committed build of the console."""

import hashlib
import re
from pathlib import Path

from gridtwin.api.routes.console import STATIC_DIRECTORY
from gridtwin.model.frame import Evidence, RejectionReason
from gridtwin.model.state import Reason

CONSOLE_DIRECTORY = Path(__file__).parents[2] / "console"


def test_built_files_are_from_the_current_sources():
    paths = [
        CONSOLE_DIRECTORY / "package-lock.json",
        *CONSOLE_DIRECTORY.glob("public/*"),
        *CONSOLE_DIRECTORY.glob("src/**/*"),
    ]
    content = b"".join(path.read_bytes() for path in sorted(paths, key=str) if path.is_file())
    expected = hashlib.sha256(content).hexdigest()
    assert (STATIC_DIRECTORY / "sources.sha256").read_text().strip() == expected, "run `npm run build` in console/"


def test_console_has_a_text_for_every_code():
    source = (CONSOLE_DIRECTORY / "src" / "format.ts").read_text()
    for name, codes in (("REASON_TEXTS", Reason), ("EVIDENCE_TEXTS", Evidence), ("REJECTION_TEXTS", RejectionReason)):
        texts = re.findall(r'".*"', source.partition(f"const {name} = [")[2].partition("];")[0])
        assert len(texts) == max(codes) + 1, name
