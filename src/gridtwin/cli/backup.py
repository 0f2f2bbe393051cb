"""`gridtwin backup` and `gridtwin restore`."""

import contextlib
import os
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from gridtwin.cli.connections import create_context, run_operation
from gridtwin.cli.options import ConfigArgument
from gridtwin.errors import InvalidInputError, UnavailableError

if TYPE_CHECKING:
    from gridtwin.backup.snapshots import Backup

LocationArgument = Annotated[str, typer.Argument(metavar="BACKUP", help="A directory, or s3://BUCKET/PREFIX.")]
KeyFileOption = Annotated[
    list[Path] | None, typer.Option(help="A copy of backup.key or, given twice, two hosts' secrets/backup.share.")
]
SnapshotOption = Annotated[
    int | None, typer.Option(min=1, help="As `backup` printed it. Default: the newest of the only history.")
]
EndpointOption = Annotated[str | None, typer.Option(help="Of an S3-compatible server that holds the backup.")]


def _require_text(**arguments: str | None) -> None:
    """An unset shell variable would select the working directory, or a default."""
    for name, value in arguments.items():
        if value is not None and not value.strip():
            raise InvalidInputError(f"{name}={value!r} is empty; expected a location")


def _open_backup(location: str, endpoint_url: str | None) -> "Backup":
    from gridtwin.backup.snapshots import Backup

    _require_text(location=location)
    if location.lower().startswith("s3:") and not location.startswith("s3://"):
        raise InvalidInputError(f"{location=} is invalid; expected s3://BUCKET/PREFIX, or a directory")
    return Backup(location if "://" in location else str(Path(location).resolve()), endpoint_url)


def _report_progress(message: str) -> None:
    typer.echo(message, err=True)


def create_backup(
    config_path: ConfigArgument,
    location: LocationArgument,
    endpoint_url: EndpointOption = None,
    verify: Annotated[
        bool, typer.Option("--verify", help="Also read everything that earlier runs have copied.")
    ] = False,
    interval_s: Annotated[
        float | None, typer.Option(min=1, max=31_622_400, help="Keep running, and start a backup this often.")
    ] = None,
) -> None:
    """Copy what the running cluster has added since the last backup there. Its secrets are encrypted."""
    from gridtwin.backup.schedule import run_periodically
    from gridtwin.cluster.foreground import stop_on_signal
    from gridtwin.runtime.config_file import load_config

    if interval_s is None:
        _run_backup(config_path, location, endpoint_url, verify, 0)
        return
    load_config(config_path), _open_backup(location, endpoint_url)  # A mistake in the arguments ends the command.
    with stop_on_signal():
        run_periodically(
            partial(_run_backup, config_path, location, endpoint_url, verify), interval_s, _report_progress
        )


def _run_backup(config_path: Path, location: str, endpoint_url: str | None, verify: bool, previous_number: int) -> int:
    """Return the number of the snapshot. `previous_number` is that of this command's last one, or 0."""
    from gridtwin.backup.create import BackupRun
    from gridtwin.backup.verification import find_damage
    from gridtwin.cluster.durability import record_backup_time
    from gridtwin.cluster.key_directory import KeyDirectory
    from gridtwin.model.times import format_time
    from gridtwin.runtime.authority import read_certificate
    from gridtwin.runtime.config_file import load_config, resolve_config_path
    from gridtwin.runtime.secret_paths import SecretPaths

    backup, path = _open_backup(location, endpoint_url), resolve_config_path(config_path)
    if previous_number and backup.find_last_number() < previous_number:
        # A new backup there could be on the disk below a lost mount, which is often the cluster's own.
        raise InvalidInputError(
            f"{backup.location} lacks snapshot {previous_number}, which this command has written; mount it again, "
            "or restart the command to begin a new backup there"
        )
    config = load_config(path)
    number, state, copied_bytes = run_operation(
        config, lambda cluster: BackupRun(create_context(cluster), path, backup, _report_progress).run()
    )
    typer.echo(
        f"Snapshot {number} has versions up to {state.version}, as of {format_time(state.as_of_us)}; "
        f"{copied_bytes / 2**20:.1f} MiB of the log were new"
    )
    keys = KeyDirectory(read_certificate(SecretPaths.from_config(config).ca_certificate))
    if not previous_number and os.path.exists(keys.key_path):
        typer.echo(f"Its secrets are encrypted with {keys.key_path}. Keep a copy of that file elsewhere.")
    if verify and (problems := list(find_damage(backup, number))):
        _report_progress("\n".join(problems))
        raise InvalidInputError(f"{backup.location} has {len(problems)} damaged objects; back up to a new location")
    with contextlib.suppress(UnavailableError):  # The backup is complete without it.
        run_operation(config, lambda cluster: record_backup_time(config, cluster.store, cluster.peers, state.as_of_us))
    return number


def restore_backup(
    location: LocationArgument,
    directory: Annotated[Path, typer.Argument(help="The cluster's new directory, which must be empty or absent.")],
    snapshot: SnapshotOption = None,
    host: Annotated[str | None, typer.Option(help="With several machines, the one on which this runs.")] = None,
    incarnation: Annotated[
        str | None, typer.Option(help="With --host, as the restore of the administrator's directory printed it.")
    ] = None,
    data_directory: Annotated[str | None, typer.Option(help="Replaces the configured one.")] = None,
    archive: Annotated[str | None, typer.Option(help="The restored cluster's archive, or 'none'.")] = None,
    archive_mirror: Annotated[str | None, typer.Option(help="A second location for the archive.")] = None,
    archive_is_redundant: Annotated[
        bool, typer.Option("--archive-is-redundant", help="The archive survives the loss of a disk.")
    ] = False,
    accept_loss: Annotated[
        bool, typer.Option("--accept-loss", help="Give up the backup's damaged segments, and restore the rest.")
    ] = False,
    key_file: KeyFileOption = None,
    new_authority: Annotated[
        bool, typer.Option("--new-authority", help="Replace ca.key, if it has leaked or the backup key is lost.")
    ] = False,
    endpoint_url: EndpointOption = None,
) -> None:
    """Recreate a cluster, with its history, from a backup. Start it afterwards as usual."""
    from gridtwin.backup.restore import RestoreOptions, restore_cluster
    from gridtwin.model.times import format_time

    _require_text(data_directory=data_directory, archive=archive, archive_mirror=archive_mirror)
    options = RestoreOptions(
        snapshot,
        host,
        data_directory,
        archive,
        archive_mirror,
        archive_is_redundant,
        accept_loss,
        incarnation,
        key_file or (),
        new_authority,
    )
    state = restore_cluster(_open_backup(location, endpoint_url), directory.absolute(), options, _report_progress)
    typer.echo(
        f"Restored versions up to {state.version}, as of {format_time(state.as_of_us)}. "
        "Repeat every model change, in its order, and every override that was made after that time."
    )


def recover_administrator_directory(
    location: LocationArgument,
    directory: Annotated[Path, typer.Argument(help="The new directory, which must be empty or absent.")],
    key_file: KeyFileOption = None,
    endpoint_url: EndpointOption = None,
    snapshot: SnapshotOption = None,
) -> None:
    """Recreate only the administrator's directory from a backup, for a cluster that is still running."""
    from gridtwin.backup.administrator_directory import recover_directory

    recover_directory(_open_backup(location, endpoint_url), directory.absolute(), key_file or (), typer.echo, snapshot)
    typer.echo(f"Wrote {directory}. Compare its cluster.toml with a host's, and then run `gridtwin backup`.")


def register(app: typer.Typer) -> None:
    app.command("backup")(create_backup)
    app.command("restore")(restore_backup)
