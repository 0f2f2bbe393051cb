"""One simulated gateway: a real GatewayClient, its backlog, and the ways in which it can break the protocol."""

import numpy as np

from gridtwin.client.gateway import GatewayClient
from gridtwin.errors import UnavailableError
from gridtwin.model.times import get_system_time_us
from gridtwin.protocol import gateway as wire
from gridtwin.protocol.batch import MAX_READING_COUNT, Batch
from gridtwin.runtime.profile import ConnectionProfile
from gridtwin.simulator.encoding import describe_flush, encode_flushes
from gridtwin.simulator.recorder import Recorder
from gridtwin.simulator.simulation import Simulation
from gridtwin.simulator.tables import READING_DTYPE

UNCREDITED_READING_COUNT = 20_000
"""How much of its backlog a non-compliant gateway sends without credit in each flush interval."""


class NoncompliantClient(GatewayClient):
    """Can override the flow control that GatewayClient implements."""

    def cancel_retry_delay(self) -> None:
        for channel in (item for delivery in self._deliveries.values() for item in (delivery.live, delivery.replay)):
            channel.retry_time_s = 0.0
            if channel.link.connection is not None:
                channel.link.connection.retry_time_s = 0.0

    def restart_reported_interval(self, time_us: int) -> None:
        """Forget the intervals that were reported, as a restarted program does."""
        self._advance_time()
        self._claims.reported_until_us = time_us

    def grant_own_credit(self, reading_count: int) -> None:
        for delivery in self._deliveries.values():
            if delivery.replay.link.connection is not None:
                delivery.replay.handle_control(wire.Credit(reading_count))


class GeneratedBacklog:
    """A BacklogSource that generates one window at a time, oldest first."""

    def __init__(self, simulation: Simulation, gateway_index: int, row: int, recorder: Recorder | None) -> None:
        self._simulation, self._gateway_index, self._row, self._recorder = simulation, gateway_index, row, recorder
        self.remaining_reading_count = int(simulation.traffic.backlog_counts[gateway_index])
        self._window = np.zeros(0, READING_DTYPE)
        self._window_index = -1
        self._position = 0

    def read_batch(self, max_reading_count: int) -> Batch | None:
        if not self.remaining_reading_count:
            return None
        while self._position == len(self._window):
            self._window_index, self._position = self._window_index + 1, 0
            self._window = self._simulation.traffic.generate_backlog_window(self._gateway_index, self._window_index)
        readings = self._window[self._position : self._position + min(max_reading_count, MAX_READING_COUNT)]
        token = (self._window_index, self._position, self._position + len(readings))
        self._position += len(readings)
        self.remaining_reading_count -= len(readings)
        if self._recorder is not None:
            self._recorder.add_backlog_batch(self._row, token, readings)
        body, times_us = encode_flushes(describe_flush(readings), readings, np.zeros(1, np.int64))
        return Batch(body, self._simulation.start_time_us + int(times_us[0, 0]), token=token)


class SimulatedGateway:
    """The `*_us` arguments of its methods are offsets from the start of the run."""

    def __init__(
        self,
        simulation: Simulation,
        gateway_index: int,
        row: int,
        profile: ConnectionProfile,
        recorder: Recorder | None,
        max_buffered_bytes: int,
    ) -> None:
        behaviour = simulation.tables.gateways[gateway_index]
        self.link_delay_us = int(behaviour["link_delay_us"])
        """A slow link is a gateway that sends everything, the time of transmission included, this much later."""
        self._start_time_us = simulation.start_time_us
        epochs_us = [simulation.get_epoch_us(gateway_index, is_unset) for is_unset in (False, True)]
        # Most gateways then share one object, which stays in the processor's cache.
        self._epochs_us = [self._start_time_us if item == self._start_time_us else item for item in epochs_us]
        self.has_unset_clock = False
        self._epoch_us = self._epochs_us[0]
        has_exact_clock = not (behaviour["clock_offset_us"] or behaviour["unset_clock_end_us"] or self.link_delay_us)
        self._ignores_retry_delay = bool(behaviour["ignores_retry_delay"])
        self._ignores_credits = bool(behaviour["ignores_credits"])
        self._replays_on_live_connection = bool(behaviour["replays_on_live_connection"])
        self._row = row
        self._recorder = recorder
        self._max_buffered_bytes = max_buffered_bytes
        self.is_online = True
        self._is_replaying = False
        self.backlog = GeneratedBacklog(simulation, gateway_index, row, recorder)
        self.client = NoncompliantClient.from_profile(
            simulation.system.sensors.gateway_id[gateway_index].decode(),
            profile,
            spool_directory=None,
            flush_interval_s=None,
            max_buffered_bytes=max_buffered_bytes,
            clock=get_system_time_us if has_exact_clock else self._read_clock,
            may_be_paused=True,  # The harder case, on every machine that runs the benchmark.
            on_acknowledged=self._handle_acknowledgement if recorder else None,
            on_refused=self._handle_refusal,
            on_rejected=self._handle_rejection if recorder else None,
        )

    def go_offline(self) -> None:
        if self.is_online:
            self.is_online = False
            self.client.disconnect()

    def go_online(self, time_us: int) -> None:
        """Resume flushing; the client buffers until `connect` is called."""
        self.is_online = True
        self.report_gap(time_us)

    def set_clock(self, is_unset: bool, time_us: int) -> None:
        self.has_unset_clock, self._epoch_us = is_unset, self._epochs_us[is_unset]
        self.client.restart_reported_interval(self._epoch_us + time_us)

    def connect(self) -> None:
        if self.is_online:
            self.client.start()

    def report_gap(self, time_us: int) -> None:
        self.client.report_gap(self._epoch_us + time_us)

    def send_flush(self, flush_index: int, body: bytes, base_us: int, end_us: int) -> None:
        """Send the flush of the interval that ends at `end_us`."""
        try:
            self.client.submit_encoded(body, self._epoch_us + base_us, self._epoch_us + end_us, flush_index)
        except UnavailableError:
            self.report_gap(end_us)
            if self._recorder is not None:
                self._recorder.add_discard(self._row, flush_index)
        if self._is_replaying and (self._ignores_credits or self._replays_on_live_connection):
            self._replay_without_credit()

    def start_replay(self) -> None:
        self._is_replaying = True
        if not self._replays_on_live_connection:
            self.client.set_backlog(self.backlog)

    def stop_replay(self) -> None:
        self._is_replaying = False
        self.client.set_backlog(None)

    def _read_clock(self) -> int:
        return self._epoch_us + get_system_time_us() - self._start_time_us - self.link_delay_us

    def _replay_without_credit(self) -> None:
        if self.client.buffered_bytes > self._max_buffered_bytes // 2:
            return
        if not self._replays_on_live_connection:
            self.client.grant_own_credit(UNCREDITED_READING_COUNT)
        elif batch := self.backlog.read_batch(UNCREDITED_READING_COUNT):
            self.client.submit_encoded(batch.body, batch.base_time_us, 0, batch.token)

    def _handle_acknowledgement(self, batch: Batch) -> None:
        assert self._recorder is not None
        self._recorder.add_acknowledgement(self._row, batch, get_system_time_us())

    def _handle_refusal(self, batch: Batch, refusal: wire.Refusal) -> None:
        if self._ignores_retry_delay:
            self.client.cancel_retry_delay()
        if self._recorder is not None:
            self._recorder.add_refusal(self._row, batch.token, get_system_time_us())

    def _handle_rejection(self, batch: Batch, rejection: wire.Rejection) -> None:
        assert self._recorder is not None
        reading_count = batch.reading_count if rejection.is_whole_batch else rejection.invalid_count
        self._recorder.add_rejection(self._row, batch.token, reading_count)
