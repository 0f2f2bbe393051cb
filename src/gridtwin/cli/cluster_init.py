"""`gridtwin cluster init` and `gridtwin cluster certify`."""

from enum import StrEnum
from pathlib import Path
from typing import Annotated, Any

import typer

from gridtwin.cli.centres import NamesOption, read_first_centre
from gridtwin.cli.model_options import FrequencyOption
from gridtwin.cli.options import ConfigArgument
from gridtwin.errors import InvalidInputError

CountOption = Annotated[int | None, typer.Option(show_default="fits the grid", rich_help_panel="Node counts")]


class MetadataKind(StrEnum):
    EMBEDDED = "embedded"
    ETCD = "etcd"


def create_cluster(
    directory: Annotated[Path, typer.Argument(help="An empty or absent directory.")],
    model: Annotated[Path | None, typer.Option(help="A MATPOWER, pandapower or power-grid-model file.")] = None,
    sensors: Annotated[Path | None, typer.Option(help="The sensor CSV, unless the model contains sensors.")] = None,
    areas: Annotated[int | None, typer.Option(min=1, show_default="fits the grid")] = None,
    frequency_hz: FrequencyOption = None,
    scenario: Annotated[Path | None, typer.Option(help="Take the grid and the node counts from a scenario.")] = None,
    pair_with: Annotated[
        Path | None,
        typer.Option(help="Create the second centre for this running cluster, with its model and credentials."),
    ] = None,
    centre_names: NamesOption = None,
    seed: Annotated[int, typer.Option(min=0, help="The scenario's seed.")] = 1,
    hosts: Annotated[str, typer.Option(help="Comma-separated HOST or HOST@FAILURE_DOMAIN. Default: loopback.")] = "",
    hosts_file: Annotated[Path | None, typer.Option(help="A file with one such host per line.")] = None,
    base_port: Annotated[int | None, typer.Option(show_default="7400; free ports on loopback")] = None,
    data_directory: Annotated[
        str | None,
        typer.Option(
            help="Where each machine stores its nodes' data.", show_default="data; beside DIRECTORY on several hosts"
        ),
    ] = None,
    metadata: Annotated[MetadataKind | None, typer.Option(show_default="etcd on several hosts")] = None,
    tls: Annotated[bool, typer.Option("--tls", help="Use TLS on loopback too.")] = False,
    shards: CountOption = None,
    result_shards: CountOption = None,
    workers: CountOption = None,
    sequencers: CountOption = None,
    api_nodes: CountOption = None,
    history_nodes: CountOption = None,
    whatif_nodes: CountOption = None,
    spares: CountOption = None,
) -> None:
    """Create a cluster's configuration, partitioned model, certificates and credentials."""
    import secrets

    from msgspec.structs import replace

    from gridtwin.cluster.bootstrap import describe_first_start
    from gridtwin.cluster.initialization import get_profile_path, initialize_cluster, require_empty_directory
    from gridtwin.cluster.layout import choose_layout, choose_multi_host_layout
    from gridtwin.cluster.pairing import adopt_first_centre, choose_names
    from gridtwin.cluster.placement import read_hosts_file, split_hosts
    from gridtwin.runtime.config_file import load_config
    from gridtwin.runtime.process import get_core_count

    if sum(map(bool, (model, scenario, pair_with))) != 1 or (not model and (sensors or areas)):
        raise InvalidInputError(
            "give either --model, with optional --sensors and --areas, or --scenario, or --pair-with"
        )
    if centre_names and not pair_with:
        raise InvalidInputError("--centre-names needs --pair-with")
    require_empty_directory(directory)
    host_list = split_hosts(hosts)
    if hosts_file:
        host_list += read_hosts_file(hosts_file)
    settings: dict[str, Any] = {}
    if scenario:
        from gridtwin.simulator.deployment import get_cluster_settings, get_layout
        from gridtwin.simulator.preparation import load_scenario_system
        from gridtwin.simulator.scenario import load_scenario

        loaded_scenario = load_scenario(scenario)
        system = load_scenario_system(loaded_scenario, seed)
        layout, settings = get_layout(loaded_scenario), get_cluster_settings(loaded_scenario)
    else:
        from gridtwin.model.importers.system import import_system

        notes: list[str] = []
        if pair_with:
            names, first = choose_names(centre_names, pair_with, directory), load_config(pair_with)
            system, registry = read_first_centre(pair_with)
            settings = {"tls": first.tls, "ingest": first.ingest, "estimation": first.estimation}
        else:
            assert model is not None
            system = import_system(model, sensors, areas, frequency_hz, notes)
        for note in notes:
            typer.echo(note, err=True)
        bus_count = len(system.grid.buses)
        if len(host_list) > 1:
            layout = choose_multi_host_layout(bus_count, len(host_list))
        else:
            layout = choose_layout(bus_count, get_core_count())
        layout = layout.limit_to_areas(system.partition.area_count)
    overrides = {
        "shard_count": shards,
        "result_shard_count": result_shards,
        "worker_count": workers,
        "sequencer_count": sequencers,
        "api_count": api_nodes,
        "history_count": history_nodes,
        "whatif_count": whatif_nodes,
        "spare_count": spares,
        "metadata": metadata.value if metadata else "etcd" if len(host_list) > 1 else None,
    }
    layout = replace(layout, **{name: value for name, value in overrides.items() if value is not None})
    if data_directory is None:
        # Each host's directory is mirrored from its export, which must not be able to delete the data.
        data_directory = f"../gridtwin-data-{secrets.token_hex(4)}" if len(host_list) > 1 else "data"
    settings |= {"data_directory": data_directory} | ({"tls": "always"} if tls else {})
    config_path = initialize_cluster(directory, system, layout, hosts=host_list, base_port=base_port, **settings)
    if pair_with:
        adopt_first_centre(config_path, pair_with, registry, names)
    nodes = load_config(config_path).nodes
    typer.echo(
        f"Created {config_path}: {len(nodes)} nodes on {len({node.host for node in nodes})} host(s), "
        f"{len(system.grid.buses)} buses, {len(system.sensors)} sensors, {system.partition.area_count} areas\n"
        f"Connection profiles: {get_profile_path(config_path, 'viewer').parent}\n"
        f"{describe_first_start(config_path)}"
    )
    if pair_with:
        typer.echo(f"Once it runs: gridtwin centre pair {pair_with} {directory}")


def create_certificates(config_path: ConfigArgument) -> None:
    """Issue certificates for the nodes that have been added to the configuration, and for `public_hosts`."""
    from gridtwin.runtime.certificates import certify_nodes
    from gridtwin.runtime.config_file import load_config

    config = load_config(config_path)
    certify_nodes(config, config.nodes)
    typer.echo(f"Every node has a certificate in {Path(config.secrets_directory, 'hosts')}")
