"""`gridtwin metadata`: snapshot the metadata store, and rebuild it after its loss."""

from pathlib import Path
from typing import Annotated

import typer

from gridtwin.cli.connections import load_current_config, run_operation
from gridtwin.cli.options import ConfigArgument
from gridtwin.errors import InvalidInputError


def create_snapshot(
    config_path: ConfigArgument, output: Annotated[Path, typer.Argument(help="The file to write or replace.")]
) -> None:
    """Save the index of stored history and what-if answers, and the ended sessions, while the cluster runs."""
    from gridtwin.cluster.metadata_recovery import save_snapshot

    if output.is_dir():
        raise InvalidInputError(f"output={str(output)!r} is a directory; expected a file")
    run_operation(load_current_config(config_path), lambda cluster: save_snapshot(cluster.store, output))
    typer.echo(f"Wrote {output}")


def restore_store(
    config_path: ConfigArgument,
    snapshot_path: Annotated[
        Path | None,
        typer.Option("--snapshot", help="Adds the answers and ended sessions that no running node remembers."),
    ] = None,
    without: Annotated[
        list[str] | None, typer.Option(metavar="NAME", help="A log or API node that cannot be started; repeatable.")
    ] = None,
) -> None:
    """Rebuild an empty metadata store from the running log nodes, so that publishing resumes."""
    from gridtwin.cli.registry_changes import create_editor
    from gridtwin.cluster.metadata_recovery import Snapshot, load_snapshot, restore_metadata

    config = load_current_config(config_path)
    snapshot = Snapshot() if snapshot_path is None else load_snapshot(snapshot_path)
    # First, or a node with an empty disk could take the restored store's lack of a registry for a new cluster's.
    run_operation(config, lambda cluster: create_editor(cluster).write_store())
    version = run_operation(
        config,
        lambda cluster: restore_metadata(cluster.store, config, cluster.peers, snapshot, without or ()),
    )
    typer.echo(f"Restored versions up to {version}. Version {version + 1} may have existed, and is skipped.")


def register(app: typer.Typer) -> None:
    group = typer.Typer(no_args_is_help=True, help="Snapshot the metadata store, and rebuild it after its loss.")
    group.command("snapshot")(create_snapshot)
    group.command("restore")(restore_store)
    app.add_typer(group, name="metadata")
