"""What the administrator's machine keeps outside of both the cluster's directory and its backups.

For each authority that has been backed up, it has the backup key, and the newest registry of each incarnation.
It also names the authorities that `restore --new-authority` has created in its place.
"""

import os
from collections.abc import Callable
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.serialization import Encoding

from gridtwin.cluster.backup_key import BackupKey
from gridtwin.errors import InvalidInputError
from gridtwin.files import sync_directory, write_file_atomically
from gridtwin.runtime.authority import read_certificate
from gridtwin.runtime.certificates import format_incarnation
from gridtwin.runtime.registry import SignedRegistry, read_registry, save_registry

KEY_DIRECTORY_VARIABLE = "GRIDTWIN_KEY_DIRECTORY"


class KeyDirectory:
    def __init__(self, ca_certificate: x509.Certificate, path: Path | None = None) -> None:
        """By default, it is this user's directory for the authority of `ca_certificate`."""
        self._ca_certificate = ca_certificate
        self.path = path or _get_root() / ca_certificate.fingerprint(hashes.SHA256()).hex()[:16]
        self.key_path = self.path / "backup.key"

    def save_key(self, key: BackupKey) -> None:
        if not self.key_path.exists() or self.key_path.read_bytes() != key.encode():
            self.path.mkdir(mode=0o700, parents=True, exist_ok=True)
            write_file_atomically(self.key_path, key.encode())
            sync_directory(self.path.parent)

    def save_registry(self, signed: SignedRegistry) -> None:
        name = f"{format_incarnation(signed.registry.incarnation_id)}.registry"
        save_registry(signed, self.path / name, self._ca_certificate)

    def add_successor(self, ca_certificate: x509.Certificate) -> None:
        """Also create the successor's directory, so that its changes are recorded before its first backup."""
        successor = KeyDirectory(ca_certificate)
        for directory in (self.path, successor.path):
            directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        sync_directory(self.path.parent)
        write_file_atomically(
            self.path / f"successor-{successor.path.name}.pem", ca_certificate.public_bytes(Encoding.PEM)
        )

    def read_registries(self, report: Callable[[str], None]) -> tuple[list[SignedRegistry], bool]:
        """Return the intact ones, also those of the successors, and whether all are."""
        registries, is_complete = [], True
        for path in sorted(self.path.glob("*.registry")):
            try:
                registries += [signed] if (signed := read_registry(path, self._ca_certificate)) else []
            except InvalidInputError as error:
                report(f"warning: {error}")
                is_complete = False
        for path in sorted(self.path.glob("successor-*.pem")):
            try:
                later, is_intact = KeyDirectory(read_certificate(path)).read_registries(report)
            except InvalidInputError as error:
                report(f"warning: {error}")
                later, is_intact = [], False
            registries, is_complete = registries + later, is_complete and is_intact
        return registries, is_complete


def _get_root() -> Path:
    if configured := os.environ.get(KEY_DIRECTORY_VARIABLE):
        return Path(configured).absolute()
    return Path(os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")) / "gridtwin" / "keys"
