"""An administrator's side of pairing two centres. See docs/centres.md."""

import asyncio
import re
import time
from collections.abc import Callable
from pathlib import Path

import msgspec
from msgspec.structs import replace

from gridtwin.cluster.confirmation import confirm_registry
from gridtwin.cluster.initialization import CLIENTS_DIRECTORY_NAME, add_partner, create_profile, get_gateway_shards
from gridtwin.errors import InvalidInputError
from gridtwin.files import read_toml, sync_directory
from gridtwin.model.storage import load_system
from gridtwin.runtime.authority import read_certificate
from gridtwin.runtime.config import ClusterConfig
from gridtwin.runtime.config_file import load_config, resolve_config_path
from gridtwin.runtime.credentials import parse_principal
from gridtwin.runtime.partner import Partner
from gridtwin.runtime.profile import (
    CentreName,
    ConnectionProfile,
    load_gateway_profiles,
    load_profile,
    save_gateway_profiles,
    save_profile,
)
from gridtwin.runtime.registry import Registry, read_registry
from gridtwin.runtime.rpc import RpcPool
from gridtwin.runtime.secret_paths import SecretPaths
from gridtwin.runtime.status import fetch_node_status

POLL_INTERVAL_S = 0.2


class CopyStatus(msgspec.Struct):
    """One API node's report on its copying from the partner."""

    problems: dict[str, str]
    """By subject."""
    confirmed_registry: tuple[int, int]


def choose_names(text: str | None, first: Path, second: Path) -> tuple[str, str]:
    """Parse `text`, which is FIRST,SECOND. By default a centre keeps its name, or gets that of its directory."""
    directories = (path.resolve().parent if path.is_file() else path.resolve() for path in (first, second))
    names = (
        text.split(",") if text else [re.sub(r"[^a-z0-9]+", "-", path.name.lower()).strip("-") for path in directories]
    )
    if not text and (partner := read_own_partner(first)) is not None:
        names[0] = partner.own_name
    try:
        first_name, second_name = msgspec.convert(names, tuple[CentreName, CentreName])
        if first_name != second_name:
            return first_name, second_name
    except msgspec.ValidationError:
        pass
    raise InvalidInputError(
        f"centre_names={','.join(names)[:80]!r} is invalid; expected two different names of up to 32 lower-case "
        "letters, digits and hyphens, such as --centre-names north,south"
    )


def read_own_partner(config_path: Path) -> Partner | None:
    paths = SecretPaths.from_config(load_config(config_path))
    signed = read_registry(paths.registry, read_certificate(paths.ca_certificate))
    return None if signed is None else signed.registry.partner


def read_directory_registry(config: ClusterConfig) -> Registry:
    paths = SecretPaths.from_config(config)
    if (signed := read_registry(paths.registry, read_certificate(paths.ca_certificate))) is None:
        raise InvalidInputError(f"{paths.registry} is missing; run `gridtwin credentials upgrade` or `confirm` there")
    return signed.registry


def describe_partner(config: ClusterConfig, name: str, own_name: str) -> Partner:
    """Return what the centre `own_name` must know of the cluster of `config`."""
    nodes = tuple(node for node in config.nodes if node.role in ("api", "log"))
    ca_text = SecretPaths.from_config(config).ca_certificate.read_text()
    signed_us = read_directory_registry(config).signed_us
    return Partner(own_name, name, ca_text, config.tls, nodes, config.incarnation_id, config.nodes_revision, signed_us)


def adopt_first_centre(config_path: Path, first_path: Path, registry: Registry, names: tuple[str, str]) -> None:
    """Give a new cluster that has never run the credentials of `registry`, and the first centre as its partner."""
    config = load_config(config_path)
    partner = describe_partner(load_config(first_path), *names)
    confirm_registry(config, Registry(None, 1, entries=registry.entries, partner=partner))
    directory, shards = (
        config_path.parent / CLIENTS_DIRECTORY_NAME,
        get_gateway_shards(config, load_system(config.model_path)),
    )
    for path in directory.iterdir():
        path.unlink()
    templates = {shard: create_profile(config, "", shard) for shard in {None, 0, *shards.values()}}

    def convert_profile(profile: ConnectionProfile) -> ConnectionProfile:
        holder = parse_principal(profile.credential)
        shard = shards.get(holder.name, 0) if holder.role == "gateway" else None
        return replace(templates[shard], credential=profile.credential)

    for path in list_client_profiles(first_path):
        rewrite_profiles(path, directory / path.name, convert_profile)
    sync_directory(directory)


def list_client_profiles(config_path: Path) -> list[Path]:
    return sorted((resolve_config_path(config_path).parent / CLIENTS_DIRECTORY_NAME).glob("*.toml"))


def rewrite_profiles(source: Path, target: Path, convert: Callable[[ConnectionProfile], ConnectionProfile]) -> None:
    """`source` is one profile, or a bundle of gateways' profiles."""
    if "gateways" in read_toml(source, dict[str, object]):
        save_gateway_profiles({name: convert(item) for name, item in load_gateway_profiles(source).items()}, target)
    else:
        save_profile(convert(load_profile(source)), target)


def update_partner(path: Path, config: ClusterConfig, partner: Partner | None) -> None:
    """Make a profile of the cluster of `config` name `partner`. Its credential and addresses stay as they are."""
    ca_certificate = SecretPaths.from_config(config).ca_certificate.read_text()
    shards = {node.public_address: node.shard for node in config.get_nodes("log")}

    def convert_profile(profile: ConnectionProfile) -> ConnectionProfile:
        centres = [item for item in profile.split_centres().values() if item.ca_certificate == ca_certificate]
        if not centres:
            raise InvalidInputError(f"{path} is no profile of this cluster: its ca_certificate differs")
        is_gateway = parse_principal(profile.credential).role == "gateway"
        return add_partner(centres[0], partner, (shards.get(centres[0].addresses[0]) or 0) if is_gateway else None)

    rewrite_profiles(path, path, convert_profile)


async def fetch_copy_statuses(config: ClusterConfig, peers: RpcPool) -> dict[str, CopyStatus]:
    """Return those of the API nodes that answer and have a partner, by name."""
    statuses = await asyncio.gather(*(fetch_node_status(node, peers) for node in config.get_nodes("api")))
    reports = {status.name: status.process.details.get("pair") for status in statuses if status.process}
    return {name: msgspec.convert(report, CopyStatus) for name, report in reports.items() if report}


async def wait_for_partner(
    config: ClusterConfig, peers: RpcPool, is_done: Callable[[CopyStatus], bool], timeout_s: float
) -> bool:
    """Return whether an API node has reported such a status within `timeout_s`."""
    deadline_s = time.monotonic() + timeout_s
    while not any(map(is_done, (await fetch_copy_statuses(config, peers)).values())):
        if time.monotonic() > deadline_s:
            return False
        await asyncio.sleep(POLL_INTERVAL_S)
    return True
