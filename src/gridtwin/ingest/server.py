"""The gateway port of a log node."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Callable

import numpy as np

from gridtwin.arrays import FloatArray
from gridtwin.errors import AuthenticationError, InvalidInputError, NotFoundError, PermissionDeniedError
from gridtwin.ingest import metrics
from gridtwin.ingest.admission import Admission
from gridtwin.ingest.commit import Committer, GroupCollector
from gridtwin.ingest.connection import MAX_CONNECTIONS_PER_GATEWAY, BatchHandler, GatewayConnection
from gridtwin.ingest.messages import ConnectedGateway, ConnectionsRequest, OverrideRequest
from gridtwin.ingest.polling import SocketPoller
from gridtwin.ingest.shares import GatewayShares
from gridtwin.ingest.warmup import warm_up_kernels
from gridtwin.log.client import ShardClient
from gridtwin.log.entries import StreamKind
from gridtwin.log.replica import Replica
from gridtwin.model.sensors import SensorKind
from gridtwin.model.system import System, get_gateway_areas
from gridtwin.protocol import gateway as wire
from gridtwin.protocol.gateway_tls import TlsLayer
from gridtwin.runtime.config import Address, ClusterConfig
from gridtwin.runtime.context import NodeContext
from gridtwin.telemetry.overrides import MAX_OVERRIDE_DURATION_US, encode_override, validate_override

MAX_SPARE_FALLBACK_COUNT = 8
MAX_OTHER_FALLBACK_COUNT = 3
CREDIT_INTERVAL_S = 0.035
REPLAY_INTERVAL_S = 0.11
"""Between group commits of the replay connections. Each takes syncs from the disk, and wakes every replica."""
REPORT_INTERVAL_S = 1.0


class IngestServer:
    def __init__(self, context: NodeContext, replica: Replica) -> None:
        system = context.system
        self.ready = asyncio.Event()
        """Set once the gateway port is listening."""
        self._context = context
        self._replica = replica
        self._shard_client = ShardClient(context)
        self._gateway_indices = {name.decode(): index for index, name in enumerate(system.sensors.gateway_id.tolist())}
        self._gateway_shard = (get_gateway_areas(system) % context.config.shard_count).tolist()
        self._connections: set[GatewayConnection] = set()
        self._gateway_connections: defaultdict[int, list[GatewayConnection]] = defaultdict(list)
        self._sensor_table_hashes: dict[int, str] = {}
        self._admission: Admission[GatewayConnection] = Admission(len(self._gateway_indices))
        sensor_counts = np.diff(system.gateway_sensor_start).astype(np.int64)
        self._shares = GatewayShares(sensor_counts, context.config.ingest.max_gateway_bytes_per_s)
        self._fallbacks = list_fallback_addresses(context.config, replica.shard)
        self._announced_replicas = [member.public_address for member in replica.get_members()]
        self._committer = Committer(system, replica, self._admission, self._shares, context.clock.get_time_us)
        self._collectors = {
            channel: GroupCollector(self._committer, len(self._gateway_indices)) for channel in ("live", "replay")
        }
        self._replay_readings_per_s = 0.0
        warm_up_kernels()

    async def run(self) -> None:
        context = self._context
        address = context.node.public_address
        ssl_context = context.security.get_public_server_context(address)
        context.security.credentials.add_revocation_listener(self._close_revoked_connections)
        context.server.register(ConnectionsRequest, self._list_connections)
        context.server.register(OverrideRequest, self._append_override)
        context.add_status("ingest", self._get_status)

        def create_protocol(on_authenticated: Callable[[], None]) -> asyncio.Protocol:
            connection = GatewayConnection(self, self._connections, on_authenticated)
            return connection if ssl_context is None else TlsLayer(connection, ssl_context)

        poller = SocketPoller(address, create_protocol)
        self.ready.set()
        try:
            await self._commit_forever(poller)
        finally:
            poller.close()

    def handle_hello(self, connection: GatewayConnection, hello: wire.Hello) -> BatchHandler | None:
        principal = self._context.security.credentials.authenticate(hello.credential)
        principal.require_role("gateway")
        if principal.name != hello.gateway_id:
            raise PermissionDeniedError(
                f"the credential is for gateway_id={principal.name!r}, and cannot write as {hello.gateway_id!r}"
            )
        gateway = self._gateway_indices.get(hello.gateway_id)
        if gateway is None:
            raise NotFoundError(f"gateway_id={hello.gateway_id!r} is not in the model")
        shard = self._gateway_shard[gateway]
        is_own_shard = shard == self._replica.shard
        members = self._replica.get_members() if is_own_shard else self._shard_client.get_members(shard)
        replicas = [member.public_address for member in members]
        address = self._context.node.public_address
        if not is_own_shard or address not in replicas:
            connection.send_control(wire.Redirect(replicas, address))
            return None
        if hello.sensor_table_hash is not None and hello.sensor_table_hash != self._get_sensor_table_hash(gateway):
            raise InvalidInputError(
                f"the sensors of gateway_id={hello.gateway_id!r} differ from those that it has cached, "
                "so its spool belongs to another model; use another spool directory"
            )

        connection.principal, connection.gateway_index, connection.channel = principal, gateway, hello.channel
        connections = self._gateway_connections[gateway]
        connections.append(connection)
        if len(connections) > MAX_CONNECTIONS_PER_GATEWAY:
            connections.pop(0).abort()
        sensors = create_sensor_table(self._context.system, gateway) if hello.needs_sensors else None
        connection.welcome_time_us = self._context.clock.get_time_us()
        table_hash = sensors.compute_hash() if sensors else None
        connection.send_control(wire.Welcome(replicas, sensors, table_hash, address=address, fallbacks=self._fallbacks))
        return self._collectors[hello.channel].add_batch

    def handle_backlog(self, connection: GatewayConnection) -> None:
        if connection.backlog_reading_count:
            self._admission.waiters[connection.gateway_index] = (connection, connection.backlog_reading_count)
        else:
            self._withdraw_request(connection)

    def handle_disconnection(self, connection: GatewayConnection) -> None:
        self._withdraw_request(connection)
        if connection in self._gateway_connections.get(connection.gateway_index, ()):
            self._gateway_connections[connection.gateway_index].remove(connection)

    def _withdraw_request(self, connection: GatewayConnection) -> None:
        request = self._admission.waiters.get(connection.gateway_index)
        if request is not None and request[0] is connection:
            del self._admission.waiters[connection.gateway_index]

    async def _commit_forever(self, poller: SocketPoller) -> None:
        interval_s = self._context.config.ingest.group_commit_ms / 1000
        now_s = scheduled_s = replay_s = credit_s = report_s = time.monotonic()
        reported_count = 0
        while True:
            scheduled_s = max(scheduled_s + interval_s, time.monotonic())
            for collector in self._collectors.values():
                collector.scheduled_s = scheduled_s
            await poller.read_sockets(scheduled_s)
            self._admission.record_pending(self._replica.get_pending_bytes(StreamKind.LIVE), time.monotonic() - now_s)
            self._collectors["live"].commit_group()
            now_s = time.monotonic()
            self._admission.record_round(now_s - scheduled_s)
            if now_s - replay_s >= REPLAY_INTERVAL_S:
                self._collectors["replay"].commit_group()
                replay_s = now_s
            if now_s - credit_s >= CREDIT_INTERVAL_S:
                self._grant_credits(now_s - credit_s)
                credit_s = now_s
            if now_s - report_s >= REPORT_INTERVAL_S:
                rate = (self._committer.replayed_reading_count - reported_count) / (now_s - report_s)
                self._replay_readings_per_s += 0.5 * (rate - self._replay_readings_per_s)
                report_s, reported_count = now_s, self._committer.replayed_reading_count
                self._report_periodically()

    def _grant_credits(self, elapsed_s: float) -> None:
        self._admission.advance_time(elapsed_s)
        self._shares.advance_time(elapsed_s)
        for connection, credit in self._admission.grant_credits(self._replica.get_pending_bytes(StreamKind.REPLAY)):
            connection.send_control(wire.Credit(credit))

    def _report_periodically(self) -> None:
        keepalive = wire.encode_control(wire.Credit(0))
        for connection, _ in self._admission.waiters.values():
            connection.write(keepalive)
        replicas = [member.public_address for member in self._replica.get_members()]
        if replicas != self._announced_replicas:
            self._announced_replicas = replicas
            announcement = wire.encode_control(wire.Membership(replicas, self._fallbacks))
            for connection in [connection for connection in self._connections if connection.principal is not None]:
                connection.write(announcement)
        if self._context.node.public_address not in replicas:  # This node was drained or replaced.
            for connection in list(self._connections):
                connection.close()
        for collector in self._collectors.values():
            collector.clocks.remove_closed_connections()
        metrics.CONNECTIONS.set(len(self._connections))
        metrics.BACKLOG_READINGS.set(self._count_backlog_readings())
        metrics.REPLAY_RATE_LIMIT.set(self._admission.replay_rate.readings_per_s)

    def _count_backlog_readings(self) -> int:
        return sum(connection.backlog_reading_count for connection in self._connections)

    def _get_status(self) -> dict[str, int]:
        return {
            "connection_count": len(self._connections),
            "backlog_reading_count": self._count_backlog_readings(),
            "replay_readings_per_s": round(self._replay_readings_per_s),
        }

    def _get_sensor_table_hash(self, gateway: int) -> str:
        if gateway not in self._sensor_table_hashes:
            self._sensor_table_hashes[gateway] = create_sensor_table(self._context.system, gateway).compute_hash()
        return self._sensor_table_hashes[gateway]

    def _close_revoked_connections(self) -> None:
        for connection in list(self._connections):
            if connection.principal is not None and self._context.security.credentials.is_revoked(connection.principal):
                connection.fail(AuthenticationError(f"the credential of name={connection.principal.name!r} is revoked"))

    def _list_connections(self, _: ConnectionsRequest) -> list[ConnectedGateway]:
        groups = {gateway: group for gateway, group in self._gateway_connections.items() if group}
        backlogs = [max(connection.backlog_reading_count for connection in group) for group in groups.values()]
        work = count_readings_until_completion(np.array(backlogs, np.float64)).tolist()
        rate = max(self._replay_readings_per_s, self._admission.replay_rate.readings_per_s / 4)
        now_us = self._context.clock.get_time_us()
        rows = self._admission.gateways[list(groups)][["clock_lead_us", "invalid_count"]].tolist()
        return [
            ConnectedGateway(
                gateway,
                any(connection.channel == "live" for connection in group),
                backlog,
                now_us + round(reading_count / rate * 1e6) if backlog else None,
                *row,
            )
            for (gateway, group), backlog, reading_count, row in zip(groups.items(), backlogs, work, rows, strict=True)
        ]

    async def _append_override(self, request: OverrideRequest) -> None:
        system, override = self._context.system, request.override
        validate_override(system, override)
        shard = self._gateway_shard[system.sensors.gateway_index[override.sensor_index]]
        if shard != self._replica.shard:
            raise InvalidInputError(f"sensor_index={override.sensor_index} is on {shard=}, not {self._replica.shard}")
        # The time range lets every scan find the override for as long as it can replace an earlier one.
        start_us = override.created_at_us
        await self._replica.append(
            StreamKind.LIVE, encode_override(override), start_us, start_us + MAX_OVERRIDE_DURATION_US
        )


def list_fallback_addresses(config: ClusterConfig, shard: int) -> list[Address]:
    """Return the nodes at which a gateway can find `shard` after all replicas that it knew have left."""
    nodes = config.get_nodes("log")
    spares = [node for node in nodes if node.shard is None]
    others = [node for node in nodes if node.shard not in (None, shard) and node.shard in range(config.shard_count)]
    others.sort(key=lambda node: ((node.shard or 0) - shard) % config.shard_count)
    return [node.public_address for node in (*spares[:MAX_SPARE_FALLBACK_COUNT], *others[:MAX_OTHER_FALLBACK_COUNT])]


def create_sensor_table(system: System, gateway: int) -> wire.SensorTable:
    rows = slice(*system.gateway_sensor_start[gateway : gateway + 2])
    is_breaker = system.sensors.kind[rows] == SensorKind.BREAKER
    return wire.SensorTable(
        [name.decode() for name in system.sensors.id[rows].tolist()],
        np.flatnonzero(is_breaker).tolist(),
        np.flatnonzero(is_breaker & system.sensors.is_on_change[rows]).tolist(),
    )


def count_readings_until_completion(backlogs: FloatArray) -> FloatArray:
    """With equal shares, backlog b ends when the node has replayed sum(min(b, other)) over all backlogs."""
    ascending = np.sort(backlogs)
    rank = np.searchsorted(ascending, backlogs)
    return np.asarray(np.concatenate(([0.0], np.cumsum(ascending)))[rank] + backlogs * (len(backlogs) - rank))
