"""`gridtwin simulate`: one process of simulated gateways."""

from pathlib import Path
from typing import Annotated

import typer

from gridtwin.errors import InvalidInputError


def simulate_gateways(
    scenario_path: Annotated[Path, typer.Argument(metavar="SCENARIO", help="The scenario file.")],
    config: Annotated[
        Path | None, typer.Option(help="The cluster configuration; credentials come from clients/ beside it.")
    ] = None,
    seed: Annotated[int, typer.Option(help="The seed of the grid, the events and the traffic.")] = 1,
    index: Annotated[int, typer.Option(help="This process's index, from 0.")] = 0,
    count: Annotated[int, typer.Option(help="The number of gateway processes on all machines.")] = 1,
    start_time_us: Annotated[
        int | None, typer.Option(min=1, max=1 << 53, help="The common start, in microseconds since 1970. Default: now.")
    ] = None,
    record: Annotated[Path | None, typer.Option(help="Write what was offered and acknowledged to this file.")] = None,
    repeat: Annotated[bool, typer.Option("--repeat", help="Repeat ground truth until stopped.")] = False,
    prepare: Annotated[bool, typer.Option("--prepare", help="Only build and cache the grid and ground truth.")] = False,
    iec104_port: Annotated[
        int | None,
        typer.Option(min=1, max=65535, help="Be a SCADA front end on this loopback port instead, until stopped."),
    ] = None,
) -> None:
    """Send a scenario's readings to a running cluster, and print a summary as JSON."""
    import msgspec

    from gridtwin.model.times import get_system_time_us
    from gridtwin.simulator.record import save_record
    from gridtwin.simulator.runner import repeat_gateways, run_gateways
    from gridtwin.simulator.scenario import load_scenario
    from gridtwin.simulator.simulation import Simulation, prepare_simulation

    scenario = load_scenario(scenario_path)
    if prepare:
        prepare_simulation(scenario, seed)
        return
    if config is None and iec104_port is None:
        raise InvalidInputError("--config is required, unless --prepare or --iec104-port is given")
    if repeat and record:
        raise InvalidInputError("--record cannot be combined with --repeat")
    if start_time_us is None:
        if count > 1:
            raise InvalidInputError(f"--count={count} needs --start-time-us, with the same value in every process")
        prepare_simulation(scenario, seed)
        start_time_us = (get_system_time_us() // 1_000_000 + 1) * 1_000_000
    simulation = Simulation(scenario, seed, start_time_us)
    if config is None or iec104_port is not None:
        from gridtwin.simulator.front_end import run_front_end

        run_front_end(simulation, iec104_port or 0)
        return
    if repeat:
        repeat_gateways(simulation, config, index, count)
        return
    result = run_gateways(simulation, config, index, count)
    if record:
        save_record(result, record)
    typer.echo(msgspec.json.encode(result.summary).decode())


def register(app: typer.Typer) -> None:
    app.command("simulate")(simulate_gateways)
