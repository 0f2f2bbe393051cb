"""Copies each registry to where a restore looks for it, so that it undoes no change after the last backup."""

from collections.abc import Callable
from pathlib import Path

from cryptography import x509

from gridtwin.backup.snapshots import Backup
from gridtwin.cluster.key_directory import KeyDirectory
from gridtwin.cluster.partner_registries import save_for_partner
from gridtwin.errors import GridtwinError, UnavailableError
from gridtwin.runtime.registry import SignedRegistry


def copy_to_key_directories(
    signed: SignedRegistry, ca_certificate: x509.Certificate, report: Callable[[str], None]
) -> None:
    """Write to this user's key directory and to that of the last backup, if they exist."""
    if signed.registry.partner is not None:
        try:
            save_for_partner(signed, ca_certificate)
        except OSError as error:
            report(f"warning: a restore of centre {signed.registry.partner.name} could undo the change: {error}")
    directories = [KeyDirectory(ca_certificate)]
    if (target := signed.registry.backup_target) is not None:
        directories.append(KeyDirectory(ca_certificate, Path(target.key_directory)))
        if not directories[-1].path.is_dir():
            report(
                f"warning: {target.key_directory} is not on this machine; run `gridtwin backup` on the one that has it"
            )
    for directory in directories:
        try:
            if directory.path.is_dir():
                directory.save_registry(signed)
        except OSError as error:
            raise UnavailableError(
                f"the change is made, but a restore could undo it, because {directory.path} cannot be written: {error}"
            ) from error


def copy_to_backup(signed: SignedRegistry, report: Callable[[str], None]) -> None:
    if (target := signed.registry.backup_target) is None:
        return
    try:
        backup = Backup(target.location, target.endpoint_url)
        if not backup.find_last_number():
            raise UnavailableError("it holds no backup")
        backup.append_registry(signed.data)
    except (GridtwinError, OSError) as error:
        report(f"warning: the change was not copied to {target.location}, so run `gridtwin backup` again: {error}")
