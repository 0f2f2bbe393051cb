"""The administrator's secrets in a backup: their encryption, and which credentials are valid after a restore."""

import asyncio
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path, PurePosixPath

import msgspec
from cryptography import x509
from msgspec.structs import replace

from gridtwin.backup.snapshots import Backup
from gridtwin.cluster.backup_key import BackupKey, derive_backup_key, read_backup_key
from gridtwin.cluster.confirmation import (
    confirm_registry,
    convert_cluster_key,
    read_candidates,
    save_candidates,
    select_registry,
)
from gridtwin.cluster.credential_upgrade import convert_current_credentials
from gridtwin.cluster.initialization import CLIENTS_DIRECTORY_NAME
from gridtwin.cluster.key_directory import KEY_DIRECTORY_VARIABLE, KeyDirectory
from gridtwin.cluster.partner_registries import merge_partner_changes
from gridtwin.cluster.registry_editor import RegistryEditor
from gridtwin.errors import InvalidInputError, UnavailableError
from gridtwin.files import write_file_atomically
from gridtwin.model.times import format_time
from gridtwin.runtime.authority import Authority, create_authority, read_certificate
from gridtwin.runtime.certificates import certify_nodes, retire_certificates
from gridtwin.runtime.cluster_key import delete_cluster_keys
from gridtwin.runtime.config import ClusterConfig
from gridtwin.runtime.context import NodeContext
from gridtwin.runtime.credential_records import CredentialRecord
from gridtwin.runtime.registry import BackupTarget, Registry, SignedRegistry, read_registry, save_registry
from gridtwin.runtime.secret_paths import SecretPaths

ENCRYPTED_SUFFIX = ".encrypted"
READ_REGISTRY_COUNT = 4
"""Concurrent commands can append theirs out of order."""
_NAMES = SecretPaths(Path("secrets"))
_PLAIN_NAMES = {
    str(path)
    for path in (
        _NAMES.ca_certificate,
        _NAMES.registry,
        _NAMES.unconfirmed_registries,
        _NAMES.issued_serials,
        _NAMES.converted_credentials,
    )
}

Report = Callable[[str], None]


def is_secret_name(name: str) -> bool:
    """Return whether a host is without the file that a backup has under `name`."""
    return PurePosixPath(name).parts[0] in (_NAMES.directory.name, CLIENTS_DIRECTORY_NAME) and name != str(
        _NAMES.ca_certificate
    )


def copy_secret_files(backup: Backup, config: ClusterConfig, clients_directory: Path) -> dict[str, int]:
    """Return the checksums by name. The certificates are left out, because a restore issues new ones."""
    paths, checksums = SecretPaths.from_config(config), {}
    key = derive_backup_key(Authority(paths))
    for prefix, directory in (_NAMES.directory.name, paths.directory), (CLIENTS_DIRECTORY_NAME, clients_directory):
        for path in directory.rglob("*"):
            if path.is_file() and not paths.is_certificate(path) and not path.name.endswith(".tmp"):
                if (name := f"{prefix}/{path.relative_to(directory)}") in _PLAIN_NAMES:
                    checksums[name] = backup.write_file(path.read_bytes())
                else:
                    checksums[name + ENCRYPTED_SUFFIX] = backup.write_file(key.encrypt_file(name, path.read_bytes()))
    return checksums


async def copy_converted_credentials(backup: Backup, context: NodeContext) -> dict[str, int]:
    """Before the upgrade of the credentials, only the encrypted cluster key would tell which ones are valid."""
    if context.security.credentials.cluster_keys is None:
        return {}
    content = msgspec.msgpack.encode(await convert_current_credentials(context))
    return {str(_NAMES.converted_credentials): await asyncio.to_thread(backup.write_file, content)}


async def record_backup_target(backup: Backup, config: ClusterConfig, editor: RegistryEditor, report: Report) -> None:
    """Save the backup key, and the registry here and in the key directory. Later changes then go to both."""
    authority = Authority(SecretPaths.from_config(config))
    keys, signed = KeyDirectory(authority.certificate), await editor.fetch_registry()
    target = BackupTarget(backup.location, backup.endpoint_url, str(keys.path))
    try:
        keys.save_key(derive_backup_key(authority))
        if signed is not None:
            keys.save_registry(signed)
    except OSError as error:
        report(f"warning: the backup key was not saved; set {KEY_DIRECTORY_VARIABLE} to a writable directory: {error}")
    if signed is None:
        return
    # The partner's changes are merged only in memory until a registry is signed.
    if signed.registry != replace(editor.merged_registry, backup_target=target):
        try:
            signed = await editor.change_registry(lambda registry: replace(registry, backup_target=target))
            await editor.write_store()
        except (UnavailableError, OSError) as error:  # A cluster with full disks can still be backed up.
            report(f"warning: later changes of credentials will not be copied to {backup.location}: {error}")
        if keys.key_path.exists():
            keys.save_registry(signed)
    backup.append_registry(signed.data)


def read_ca_certificate(backup: Backup, files: Mapping[str, int]) -> x509.Certificate:
    return x509.load_pem_x509_certificate(backup.read_file(files[str(_NAMES.ca_certificate)]))


def find_backup_key(backup: Backup, files: Mapping[str, int], key_paths: Sequence[Path]) -> BackupKey | None:
    """Return None for a backup of 0.4.0 or earlier, which is not encrypted."""
    if (checksum := files.get(f"{_NAMES.ca_key}{ENCRYPTED_SUFFIX}")) is None:
        return None
    keys = KeyDirectory(read_ca_certificate(backup, files))
    if not key_paths and not keys.key_path.exists():
        raise InvalidInputError(
            f"the backup's secrets are encrypted, and {keys.key_path} is missing. Pass a copy of it as --key-file, or "
            f"the {_NAMES.backup_key_share} files of two hosts. If all are lost, --new-authority restores everything "
            "else, but every profile then needs the new ca_certificate"
        )
    key = read_backup_key(key_paths or [keys.key_path])
    key.decrypt_file(str(_NAMES.ca_key), backup.read_file(checksum))
    return key


def restore_secret_files(backup: Backup, files: Mapping[str, int], directory: Path, key: BackupKey | None) -> None:
    """Without `key`, the encrypted files are left out."""
    for stored_name in filter(is_secret_name, files):
        name = stored_name.removesuffix(ENCRYPTED_SUFFIX)
        if not _NAMES.is_certificate(Path(name)) and (key is not None or name == stored_name):
            content = backup.read_file(files[stored_name])
            (directory / name).parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            write_file_atomically(
                directory / name, key.decrypt_file(name, content) if key and name != stored_name else content
            )


def restore_credentials(
    backup: Backup,
    config: ClusterConfig,
    records: Sequence[CredentialRecord],
    report: Report,
    *,
    is_new_authority: bool,
) -> None:
    """Turn the restored secrets into those of the incarnation of `config`, whose paths are absolute.

    The credentials become valid at once only if this machine's key directory vouches for them: it has been given every
    change since the backup, and nothing else that was found differs from it.
    """
    paths = SecretPaths.from_config(config)
    ca_certificate = read_certificate(paths.ca_certificate)
    candidates = _find_candidates(backup, config, records, report)
    signed_registries, is_complete = KeyDirectory(ca_certificate).read_registries(report)
    recorded = [signed.registry for signed in signed_registries]
    candidates, are_copies_intact = merge_partner_changes(candidates + recorded, report)
    registry, withdrawn = select_registry(candidates)
    paths.registry.unlink(missing_ok=True)
    retire_certificates(paths)
    delete_cluster_keys(paths)
    if is_new_authority:
        successor = create_authority(paths).certificate
        try:
            KeyDirectory(ca_certificate).add_successor(successor)
        except OSError as error:
            report(f"warning: another restore of this backup will not find later revocations: {error}")
        report(f"Every profile needs the content of {paths.ca_certificate} as its ca_certificate")
    certify_nodes(config, config.nodes)
    is_recorded = any(
        (item.incarnation_id, item.order) == (registry.incarnation_id, registry.order) for item in recorded
    )
    if is_recorded and is_complete and are_copies_intact and not withdrawn:
        confirm_registry(config, registry)
        report(f"The credentials are {describe_registry(registry)}, which is the last change made on this machine")
    else:
        save_candidates(paths, candidates)
        report(
            f"No credential is valid yet. The newest found are {describe_registry(registry)}; if none was revoked or "
            "replaced since, run `gridtwin credentials confirm`, and otherwise see its --help"
        )


def recover_registry(backup: Backup, paths: SecretPaths, incarnation_id: str | None, report: Report) -> None:
    """Replace the snapshot's registry by the newest that the backup or the key directory has for `incarnation_id`."""
    ca_certificate = read_certificate(paths.ca_certificate)
    recorded, _ = KeyDirectory(ca_certificate).read_registries(report)
    for signed in *_read_appended_registries(backup, ca_certificate, report), *recorded:
        if signed.registry.incarnation_id == incarnation_id:
            save_registry(signed, paths.registry, ca_certificate)
            delete_cluster_keys(paths)


def describe_registry(registry: Registry) -> str:
    return f"those of {format_time(registry.signed_us)}" if registry.number else "those of the time of the backup"


def _read_appended_registries(backup: Backup, ca_certificate: x509.Certificate, report: Report) -> list[SignedRegistry]:
    """Return the last READ_REGISTRY_COUNT intact ones, the newest first."""
    registries = []
    for key, data in backup.read_registries():
        try:
            registries.append(SignedRegistry(data, ca_certificate))
        except InvalidInputError as error:
            report(f"warning: {key} of the backup is skipped: {error}")
        if len(registries) == READ_REGISTRY_COUNT:
            break
    return registries


def _find_candidates(
    backup: Backup, config: ClusterConfig, records: Sequence[CredentialRecord], report: Report
) -> list[Registry]:
    """The first is of the incarnation that has last written to the backup."""
    paths = SecretPaths.from_config(config)
    ca_certificate = read_certificate(paths.ca_certificate)
    candidates = [signed.registry for signed in _read_appended_registries(backup, ca_certificate, report)]
    if (signed := read_registry(paths.registry, ca_certificate)) is not None:
        candidates.append(signed.registry)
    return candidates + read_candidates(paths) or [convert_cluster_key(config, records) or Registry(None)]
