"""The role that runs one etcd member as a child process, and lets it rejoin after losing its disk.

A member with an empty disk has forgotten its votes. It therefore bootstraps only if no member has ever been part of
a quorum; otherwise it joins under a new member ID. An old disk is treated as an empty one.
"""

import asyncio
import contextlib
import os
import shutil
import time
from typing import Any, Literal

import msgspec
import structlog

from gridtwin.errors import GridtwinError, InvalidInputError, UnavailableError
from gridtwin.metadata.etcd import EtcdStore
from gridtwin.metadata.revision_witness import RevisionWitness
from gridtwin.runtime.config import Address, NodeConfig
from gridtwin.runtime.context import NodeContext
from gridtwin.runtime.files import write_file_atomically
from gridtwin.runtime.launcher import bind_to_parent

HEARTBEAT_INTERVAL_MS = 20
ELECTION_TIMEOUT_MS = 200
RETRY_INTERVAL_S = 0.2
STOP_TIMEOUT_S = 2.0
WITNESS_INTERVAL_S = 1.0
"""A disk image that is older than this is recognized as old."""

ClusterState = Literal["new", "existing"]

logger = structlog.get_logger()


class GetEtcdMemberState(msgspec.Struct):
    pass


class EtcdMemberState(msgspec.Struct):
    has_joined_quorum: bool


def find_executable() -> str:
    executable = shutil.which("etcd")
    if executable is None:
        raise InvalidInputError(
            "the configuration has nodes with role='etcd', but etcd is not on PATH; install etcd 3.4 or later"
        )
    return executable


async def run_node(context: NodeContext) -> None:
    executable = find_executable()
    marker_path = context.data_directory / "joined"
    context.server.register(GetEtcdMemberState, lambda request: EtcdMemberState(marker_path.exists()))
    witness = RevisionWitness(context)
    data_directory = context.data_directory / "etcd"
    has_data = (data_directory / "member" / "wal").is_dir()
    if has_data and await witness.is_disk_old(lambda: _is_any_peer_running(context)):
        moved_to = data_directory.rename(data_directory.with_name(f"etcd.old-{time.time_ns()}"))
        logger.error("etcd_disk_is_old", moved_to=str(moved_to))
        has_data = False
    cluster_state = "existing" if has_data else await _prepare_empty_member(context)
    command = [executable, *await _create_arguments(context, cluster_state)]
    environment = {name: value for name, value in os.environ.items() if not name.startswith("ETCD_")}
    # With more threads the Go scheduler spins on idle cores; the load is a few hundred requests per second.
    environment.setdefault("GOMAXPROCS", "2")
    process = await asyncio.create_subprocess_exec(*bind_to_parent(command), env=environment)
    local_store = EtcdStore([context.node.public_address], context.security.mutual_client_context)
    try:
        while process.returncode is None:
            if revision := await _fetch_revision(local_store):
                await witness.record_revision(revision)
                if not context.ready.is_set():
                    write_file_atomically(marker_path, b"1\n")
                    context.set_ready()
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(process.wait(), WITNESS_INTERVAL_S if revision else RETRY_INTERVAL_S)
        raise GridtwinError(f"etcd exited with status {process.returncode}; its log precedes this line")
    finally:
        await local_store.close()
        await _stop_process(process)


async def _stop_process(process: asyncio.subprocess.Process) -> None:
    if process.returncode is None:
        # On SIGTERM a leader transfers its leadership, which avoids an election timeout.
        process.terminate()
        try:
            await asyncio.wait_for(process.wait(), STOP_TIMEOUT_S)
        except TimeoutError:
            process.kill()


async def _fetch_revision(store: EtcdStore) -> int | None:
    """Return None unless the member is part of a quorum."""
    try:
        return int((await store.post(0, "kv/range", {"key": "AA=="}))["header"]["revision"])
    except UnavailableError:
        return None


def _get_peer_url(member: NodeConfig) -> str:
    return f"https://{Address(member.host, member.ports[3])}"


async def _prepare_empty_member(context: NodeContext) -> ClusterState:
    others = [member for member in context.config.get_nodes("etcd") if member != context.node]
    store = EtcdStore([member.public_address for member in others], context.security.mutual_client_context)
    last_error = ""
    try:
        while True:
            states = await asyncio.gather(*(_fetch_member_state(context, member) for member in others))
            if all(state is False for state in states):
                return "new"
            for index in (index for index, state in enumerate(states) if state):
                try:
                    return await _rejoin(store, index, _get_peer_url(context.node))
                except UnavailableError as error:
                    if str(error) != last_error:
                        logger.info("etcd_rejoin_deferred", error=(last_error := str(error)))
            await asyncio.sleep(RETRY_INTERVAL_S)
    finally:
        await store.close()


async def _is_any_peer_running(context: NodeContext) -> bool:
    others = [member for member in context.config.get_nodes("etcd") if member != context.node]
    return any([await _fetch_member_state(context, member) is not None for member in others])


async def _fetch_member_state(context: NodeContext, member: NodeConfig) -> bool | None:
    try:
        state = await context.peers.get(member.rpc_address).call(GetEtcdMemberState(), EtcdMemberState, 2.0)
    except UnavailableError:
        return None
    return state.has_joined_quorum


async def _rejoin(store: EtcdStore, member_index: int, peer_url: str) -> ClusterState:
    # In etcd 3.4 the member list is a local read. A linearizable read first brings that member up to date.
    await store.post(member_index, "kv/range", {"key": "AA=="})
    members: list[dict[str, Any]] = (await store.post(member_index, "cluster/member/list", {}))["members"]
    entry = next((member for member in members if peer_url in member["peerURLs"]), None)
    if entry is not None and not entry.get("clientURLs"):
        # The member has never started. Only a member of the initial configuration has a name by then.
        return "new" if entry.get("name") else "existing"
    if entry is not None:
        await store.post(member_index, "cluster/member/remove", {"ID": entry["ID"]})
    await store.post(member_index, "cluster/member/add", {"peerURLs": [peer_url]})
    logger.warning("etcd_member_replaced", peer_url=peer_url)
    return "existing"


async def _create_arguments(context: NodeContext, cluster_state: ClusterState) -> list[str]:
    node = context.node
    # etcd listens only on IP addresses.
    listen_host = str((await asyncio.get_running_loop().getaddrinfo(node.host, None))[0][4][0])
    options: dict[str, object] = {
        "name": node.name,
        "data-dir": context.data_directory / "etcd",
        "listen-client-urls": f"https://{Address(listen_host, node.public_address.port)}",
        "advertise-client-urls": f"https://{node.public_address}",
        "listen-peer-urls": f"https://{Address(listen_host, node.ports[3])}",
        "initial-advertise-peer-urls": _get_peer_url(node),
        "initial-cluster": ",".join(f"{each.name}={_get_peer_url(each)}" for each in context.config.get_nodes("etcd")),
        "initial-cluster-state": cluster_state,
        "heartbeat-interval": HEARTBEAT_INTERVAL_MS,
        "election-timeout": ELECTION_TIMEOUT_MS,
        "pre-vote": "true",
        "auto-compaction-mode": "periodic",
        "auto-compaction-retention": "1m",
        "snapshot-count": 10_000,
        # The authority signs only nodes. The skipped check would require reverse DNS for every peer.
        "experimental-peer-skip-client-san-verification": "true",
        "logger": "zap",
        "log-level": "error",
    }
    for prefix in ("", "peer-"):
        options[f"{prefix}cert-file"] = options[f"{prefix}key-file"] = context.security.certificate_path
        options[f"{prefix}trusted-ca-file"] = context.security.paths.ca_certificate
        options[f"{prefix}client-cert-auth"] = "true"
    return [f"--{name}={value}" for name, value in options.items()]
