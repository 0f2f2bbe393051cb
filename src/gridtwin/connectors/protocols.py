"""What differs between the protocols, by the type of a device's configuration."""

from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

from gridtwin.connectors import c37118, c37118_configuration, dnp3, dnp3_objects, iec104
from gridtwin.connectors.config import C37118Device, Device, Dnp3Device, Iec104Device
from gridtwin.connectors.samples import Session, Sink


class FieldProtocol(NamedTuple):
    create_session: Callable[[Any, Sequence[int], Sink, int], Session]
    """Takes the device, the stations of its points, the sink and the monotonic time."""
    parse_address: Callable[[str], int | None]
    """Takes lower-case text."""
    address_format: str
    has_several_stations: bool


_PROTOCOLS: dict[type[Device], FieldProtocol] = {
    Iec104Device: FieldProtocol(iec104.Iec104Session, iec104.parse_address, iec104.ADDRESS_FORMAT, True),
    Dnp3Device: FieldProtocol(dnp3.Dnp3Session, dnp3_objects.parse_address, dnp3_objects.ADDRESS_FORMAT, False),
    C37118Device: FieldProtocol(
        c37118.C37118Session, c37118_configuration.parse_address, c37118_configuration.ADDRESS_FORMAT, True
    ),
}


def get_protocol(device: Device) -> FieldProtocol:
    return _PROTOCOLS[type(device)]
