"""The configuration file of `gridtwin gateway`."""

import ssl
from collections import Counter
from pathlib import Path
from typing import Annotated, Literal

import msgspec
from msgspec import Meta
from msgspec.structs import replace

from gridtwin.connectors.time_zones import list_offsets
from gridtwin.errors import InvalidInputError
from gridtwin.files import read_toml
from gridtwin.model.sensors import MAX_SCAN_PERIOD_S

PROBE_INTERVAL_S = 1.0
"""With the longest `timeout_s` and `flush_interval_s`, a silent link is declared lost within 5 s."""

Port = Annotated[int, Meta(ge=1, le=65535)]
Text = Annotated[str, Meta(min_length=1, max_length=4096, pattern=r"^[^\x00-\x1f]*$")]


class Tls(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    ca_certificate: Text
    certificate: Text | None = None
    key: Text | None = None
    server_name: Text | None = None
    """The name in the device's certificate, if that is not its `host`."""

    def create_context(self) -> ssl.SSLContext:
        try:
            context = ssl.create_default_context(cafile=self.ca_certificate)
            if self.certificate is not None:
                context.load_cert_chain(self.certificate, self.key, password="")
        except OSError as error:
            raise InvalidInputError(f"the files of {self} are unusable: {error}") from error
        return context


class Device(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True, tag_field="protocol"):
    name: Text
    host: Text
    port: Port
    station: Annotated[int, Meta(ge=0, le=65534)] = 1
    """The common address, outstation address or ID code. It applies to the points that name no station."""
    timeout_s: Annotated[float, Meta(ge=0.1, le=3)] = 2.0
    max_unchanged_s: Annotated[float, Meta(ge=1)] | None = None
    tls: Tls | None = None

    def get_time_zone(self) -> str:
        return "UTC"

    def has_usable_times(self) -> bool:
        return True

    def get_max_unconfirmed_s(self) -> float:
        return self.timeout_s


class PolledDevice(Device, frozen=True, kw_only=True):
    poll_interval_s: Annotated[float, Meta(ge=0, le=25)] = 2.0
    """Between two snapshots. The default keeps periodic sensors fresh; on-change sensors need one every 30 s."""
    time_zone: Text = "UTC"
    use_device_time: bool = True
    sync_events: bool = True
    """With False, a link's rate does not depend on the disk, and a power loss can lose about a second of its events."""

    def get_time_zone(self) -> str:
        return self.time_zone

    def has_usable_times(self) -> bool:
        return self.use_device_time

    def get_max_unconfirmed_s(self) -> float:
        return MAX_SCAN_PERIOD_S + self.timeout_s


class Iec104Device(PolledDevice, frozen=True, kw_only=True, tag="iec104"):
    port: Port = 2404
    max_interrogation_count: Annotated[int, Meta(ge=1, le=8)] = 1
    """The stations that are interrogated at one time."""
    acknowledgement_count: Annotated[int, Meta(ge=1, le=32767)] = 8
    """The standard's w, which must not exceed the device's k."""


class Dnp3Device(PolledDevice, frozen=True, kw_only=True, tag="dnp3"):
    port: Port = 20000
    master_address: Annotated[int, Meta(ge=0, le=65519)] = 3
    event_poll_interval_s: Annotated[float, Meta(ge=0, le=PROBE_INTERVAL_S)] = 0.3
    use_unsolicited: bool = True


class C37118Device(Device, frozen=True, kw_only=True, tag="c37118"):
    port: Port = 4712
    configuration_frame: Literal[2, 3] = 2


class GatewayConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    devices: Annotated[list[Iec104Device | Dnp3Device | C37118Device], Meta(min_length=1)]
    points: Text | None = None
    profiles: Text | None = None
    """`clients/gateways.toml`, or a directory with a profile GATEWAY_ID.toml for each gateway."""
    spool_directory: Text = "spool"
    flush_interval_s: Annotated[float, Meta(ge=0.001, le=0.5)] = 0.1
    may_be_paused: bool | None = None
    """As for `GatewayClient`."""
    metrics_address: tuple[Text, Port] | None = None
    format_version: int = 1


def load_gateway_config(path: Path) -> GatewayConfig:
    """Relative paths in the file start at its directory; those of the result are absolute."""
    config = read_toml(path, GatewayConfig)

    def resolve_paths(struct: msgspec.Struct, *names: str) -> dict[str, str]:
        return {name: str(path.absolute().parent / value) for name in names if (value := getattr(struct, name))}

    devices, name_counts = [], Counter(device.name.lower() for device in config.devices)
    for device in config.devices:
        try:
            if name_counts[device.name.lower()] > 1:
                raise InvalidInputError("several devices have this name")
            list_offsets(device.get_time_zone())
            if (tls := device.tls) is not None:
                if tls.key and not tls.certificate:
                    raise InvalidInputError("tls.key needs tls.certificate")
                tls = replace(tls, **resolve_paths(tls, "ca_certificate", "certificate", "key"))
                tls.create_context()
        except InvalidInputError as error:
            raise InvalidInputError(f"{path}: device {device.name!r}: {error}") from error
        devices.append(replace(device, tls=tls))
    return replace(config, devices=devices, **resolve_paths(config, "points", "profiles", "spool_directory"))
