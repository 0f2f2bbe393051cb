"""What the administrator's machine keeps outside of both the cluster's directory and its backups.

For each authority that has been backed up, it has the backup key, and the newest registry of each incarnation,
also of the partner centre's.
"""

import os
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes

from gridtwin.cluster.backup_key import BackupKey
from gridtwin.files import sync_directory, write_file_atomically
from gridtwin.runtime.certificates import format_incarnation
from gridtwin.runtime.registry import SignedRegistry, save_registry

KEY_DIRECTORY_VARIABLE = "GRIDTWIN_KEY_DIRECTORY"


class KeyDirectory:
    def __init__(self, ca_certificate: x509.Certificate, path: Path | None = None) -> None:
        """By default, it is this user's directory for the authority of `ca_certificate`."""
        self.ca_certificate = ca_certificate
        self.path = path or _get_root() / _format_fingerprint(ca_certificate)
        self.key_path = self.path / "backup.key"

    def save_key(self, key: BackupKey) -> None:
        if not self.key_path.exists() or self.key_path.read_bytes() != key.encode():
            self.path.mkdir(mode=0o700, parents=True, exist_ok=True)
            write_file_atomically(self.key_path, key.encode())
            sync_directory(self.path.parent)

    def get_partner_directory(self, partner_authority: x509.Certificate) -> "KeyDirectory":
        """Return the subdirectory for the registries that `partner_authority` has signed."""
        return KeyDirectory(partner_authority, self.path / f"partner-{_format_fingerprint(partner_authority)}")

    def save_registry(self, signed: SignedRegistry) -> None:
        self.path.mkdir(mode=0o700, exist_ok=True)
        sync_directory(self.path.parent)
        name = f"{format_incarnation(signed.registry.incarnation_id)}.registry"
        save_registry(signed, self.path / name, self.ca_certificate)

    def list_registry_paths(self) -> list[Path]:
        return sorted(self.path.glob("*.registry"))


def _format_fingerprint(ca_certificate: x509.Certificate) -> str:
    return ca_certificate.fingerprint(hashes.SHA256()).hex()[:16]


def _get_root() -> Path:
    if configured := os.environ.get(KEY_DIRECTORY_VARIABLE):
        return Path(configured).absolute()
    return Path(os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")) / "gridtwin" / "keys"
