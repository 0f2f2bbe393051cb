"""Recovers the administrator's directory of a cluster that is still running, after the loss of only that machine."""

import shutil
from collections.abc import Sequence
from pathlib import Path

import msgspec

from gridtwin.backup.histories import select_snapshot
from gridtwin.backup.secret_files import Report, find_backup_key, is_secret_name, recover_registry, restore_secret_files
from gridtwin.backup.snapshots import Backup
from gridtwin.cluster.initialization import require_empty_directory, sync_tree
from gridtwin.files import write_file_atomically
from gridtwin.runtime.config_file import CONFIG_FILE_NAME, save_config
from gridtwin.runtime.secret_paths import SecretPaths


def recover_directory(
    backup: Backup, directory: Path, key_paths: Sequence[Path], report: Report, snapshot_number: int | None = None
) -> None:
    """The incarnation stays the same. Its registry may be old, but each command takes the newest from the cluster."""
    _, state = select_snapshot(backup, snapshot_number)
    files = state.files
    backup.require_relative_names(files)
    key = find_backup_key(backup, files, key_paths)
    config = backup.read_config(files[CONFIG_FILE_NAME])
    require_empty_directory(directory)
    directory.mkdir(parents=True, exist_ok=True)
    try:
        restore_secret_files(backup, files, directory, key)
        for name, checksum in files.items():
            if name != CONFIG_FILE_NAME and not is_secret_name(name):
                (directory / name).parent.mkdir(mode=0o700, parents=True, exist_ok=True)
                write_file_atomically(directory / name, backup.read_file(checksum))
        recover_registry(backup, SecretPaths(directory / "secrets"), config.incarnation_id, report)
        sync_tree(directory)
    except BaseException:
        for path in directory.iterdir():
            shutil.rmtree(path)
        raise
    config = msgspec.structs.replace(config, model_path="model", secrets_directory="secrets")
    save_config(config, directory / CONFIG_FILE_NAME)
