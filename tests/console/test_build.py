"""The committed build of the console."""

import graphlib
import hashlib
import re
from pathlib import Path

from gridtwin.api.routes.console import STATIC_DIRECTORY
from gridtwin.model.frame import Evidence, RejectionReason
from gridtwin.model.state import Reason, SettingKind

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


def test_modules_have_no_import_cycle():
    paths = {path.with_suffix(""): path for path in CONSOLE_DIRECTORY.resolve().glob("src/**/*.ts*")}
    imports = {
        module: [(path.parent / target).resolve() for target in re.findall(r'from "(\.[^"]*)"', path.read_text())]
        for module, path in paths.items()
    }
    assert set(graphlib.TopologicalSorter(imports).static_order()) == set(paths)


def test_console_has_a_text_for_every_code():
    source = "".join((CONSOLE_DIRECTORY / "src" / name).read_text() for name in ("format.ts", "data/settings.ts"))
    tables = {"REASON": Reason, "EVIDENCE": Evidence, "REJECTION": RejectionReason, "SETTING": SettingKind}
    for name, codes in tables.items():
        texts = re.findall(r'".*"', source.partition(f"const {name}_TEXTS = [")[2].partition("];")[0])
        assert len(texts) == max(codes) + 1, name
