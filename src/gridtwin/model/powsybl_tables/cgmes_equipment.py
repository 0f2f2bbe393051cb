"""Finds the connected equipment of a CGMES model that pypowsybl omits without an error."""

import re
import zipfile
from collections import defaultdict
from pathlib import Path
from urllib.parse import unquote_plus
from xml.etree import ElementTree

from gridtwin.errors import InvalidInputError
from gridtwin.model.powsybl_tables.xml_content import strip_reference

_POWER_CLASSES = (
    "ACLineSegment|PowerTransformer|SeriesCompensator|EquivalentBranch|EquivalentShunt|(Non)?[lL]inearShuntCompensator|"
    "StaticVarCompensator|EnergyConsumer|(Non)?ConformLoad|StationSupply|EnergySource|(As|S)ynchronousMachine|"
    "ExternalNetworkInjection|PowerElectronicsConnection|[CV]sConverter"
)
_EQUIPMENT = re.compile(rf"""<\w+:(?P<class>{_POWER_CLASSES})\s+\w+:(ID|about)=["'](?P<id>[^"']+)""".encode())


def refuse_omitted_equipment(archive_path: Path, converted_ids: set[str]) -> None:
    """Equipment may be omitted if a terminal is disconnected, or if all are at boundary points or at one node."""
    omitted: dict[str, str] = {}
    with zipfile.ZipFile(archive_path) as archive:
        for name in archive.namelist():
            for match in _EQUIPMENT.finditer(archive.read(name)):
                key = strip_reference(match["id"].decode(errors="replace"))
                if key not in converted_ids and unquote_plus(key) not in converted_ids:
                    omitted[key] = match["class"].decode()
        objects = _read_objects(archive) if omitted else {}
    boundary = {key for key, fields in objects.items() if fields.get("boundaryPoint") == "true"}
    boundary |= {fields["ConnectivityNode"] for fields in objects.values() if fields["class"] == "BoundaryPoint"}
    terminals = defaultdict(list)
    for fields in objects.values():
        if fields["class"] == "Terminal":
            terminals[fields["ConductingEquipment"]].append(fields)
    for key, class_name in omitted.items():
        nodes = [terminal["ConnectivityNode"] or terminal["TopologicalNode"] for terminal in terminals[key]]
        is_connected = all(nodes) and all(terminal["connected"] != "false" for terminal in terminals[key])
        is_loop = len(nodes) > 1 and len(set(nodes)) == 1
        if is_connected and objects[key]["inService"] != "false" and not is_loop and not boundary.issuperset(nodes):
            raise InvalidInputError(
                f"{class_name} {key!r} is connected, but pypowsybl does not convert it; "
                "disconnect it, or replace it by an equivalent injection"
            )


def _read_objects(archive: zipfile.ZipFile) -> dict[str, defaultdict[str, str]]:
    """Return the fields of each object from all profiles, by their names without the class."""
    objects: dict[str, defaultdict[str, str]] = defaultdict(lambda: defaultdict(str))
    for name in archive.namelist():
        for element in ElementTree.fromstring(archive.read(name)):
            fields = objects[strip_reference(next(iter(element.attrib.values()), ""))]
            fields.setdefault("class", element.tag.rpartition("}")[2])
            for child in element:
                reference = strip_reference(next(iter(child.attrib.values()), ""))
                fields[child.tag.rpartition(".")[2]] = reference or (child.text or "").strip()
    return objects
