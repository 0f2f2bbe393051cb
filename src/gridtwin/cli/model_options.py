"""The arguments of the commands that read model files."""

from pathlib import Path
from typing import Annotated

import typer

from gridtwin.errors import InvalidInputError

ModelArgument = Annotated[
    Path,
    typer.Argument(
        metavar="MODEL",
        help="A MATPOWER, pandapower, power-grid-model, PSS/E, CGMES or XIIDM file, or a system directory.",
    ),
]
SensorsOption = Annotated[Path | None, typer.Option(help="The sensor CSV. It replaces the model's own measurements.")]
FrequencyOption = Annotated[
    float | None, typer.Option(help="The grid's frequency, for a model file that does not state it.")
]


def refuse_input_as_output(output: Path | None, *inputs: Path | None) -> None:
    if output and output.is_file() and any(path and path.exists() and output.samefile(path) for path in inputs):
        raise InvalidInputError(f"output={str(output)!r} is also an input file; expected another path")
