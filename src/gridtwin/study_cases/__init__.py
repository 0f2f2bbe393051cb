"""Exports a state as a case for a planning tool: with the real generators and limits, and no unknown value."""

from collections.abc import Sequence

from gridtwin.errors import InvalidInputError
from gridtwin.model import export
from gridtwin.model.state import State
from gridtwin.model.system import System


def export_state(
    system: System, state: State, areas: Sequence[int] | None, version: int, as_of_us: int, file_format: str
) -> bytes:
    """Like `model.export.export_state`, for any of its MEDIA_TYPES."""
    if file_format not in export.STUDY_FORMATS:
        return export.export_state(system, state, areas, version, as_of_us, file_format)
    if areas is not None and list(areas) != list(range(area_count := system.partition.area_count)):
        raise InvalidInputError(f"format={file_format} needs all {area_count} areas; {len(areas)} were selected")
    from gridtwin.study_cases import case, matpower, raw, xiidm  # They import the power flow's kernels.

    encoders = {"study": matpower.encode_case, "raw": raw.encode_case, "xiidm": xiidm.encode_case}
    header = {**export.create_header(version, as_of_us), "model_hash": system.content_hash}
    return encoders[file_format](case.create_study_case(system, state), header).encode()
