"""Stalls the log nodes' disks for 2.5 s in every 3.5 s, and prints what became of each transmission of a batch.

Usage: PYTHONPATH=this_directory STALL_START_S=epoch STALL_END_S=epoch [DRAIN_S=10] python measure_shard.py ...
"""

import os
import sys
import time
from collections import Counter

STALL_S, PERIOD_S, WRITE_DELAY_S = 2.5, 3.5, 0.05


def stall_writes():
    from gridtwin.log.store import SegmentStore

    start_s, end_s = float(os.environ["STALL_START_S"]), float(os.environ["STALL_END_S"])
    write_entries = SegmentStore.write_entries

    def write_entries_late(store, entries):
        if start_s < time.time() < end_s:
            time.sleep(max(STALL_S - (time.time() - start_s) % PERIOD_S, WRITE_DELAY_S))
        write_entries(store, entries)

    SegmentStore.write_entries = write_entries_late


def trace_transmissions():
    from gridtwin.client.gateway_channel import Channel
    from gridtwin.simulator import runner

    sent_s, waits_s = {}, []
    encode_item, drain_gateways = Channel.encode_item, runner.GatewayProcess._drain_gateways

    def record_transmission(channel, item, verdict, now_s):
        message = encode_item(channel, item, verdict, now_s)
        sent_s[channel, channel._batch_id] = now_s
        return message

    def trace_responses(handle_response):
        def record_response(channel, response):
            if (start_s := sent_s.pop((channel, getattr(response, "batch_id", response)), None)) is not None:
                waits_s.append(time.monotonic() - start_s)
            handle_response(channel, response)

        return record_response

    async def drain_and_report(process):
        start_s = time.monotonic()
        await drain_gateways(process)
        items = [item for gateway in process._gateways for item in gateway.client._delivery.list_items()]
        states = Counter(("awaits credit" if item.is_waiting_for_credit else "in flight") for item in items)
        print(
            f"drained for {time.monotonic() - start_s:.1f} s; {len(waits_s)} responses within {max(waits_s):.2f} s,",
            f"{len(sent_s)} outstanding; open batches: {dict(states)}",
            file=sys.stderr,
        )

    Channel.encode_item = record_transmission
    Channel.handle_acknowledgement = trace_responses(Channel.handle_acknowledgement)
    Channel.handle_control = trace_responses(Channel.handle_control)
    runner.GatewayProcess._drain_gateways = drain_and_report
    runner.DRAIN_TIMEOUT_S = float(os.environ.get("DRAIN_S", runner.DRAIN_TIMEOUT_S))


if sys.orig_argv[-1].startswith("log-") or "simulate" in sys.orig_argv:
    from gridtwin.runtime.process import configure_environment

    configure_environment()
    trace_transmissions() if "simulate" in sys.orig_argv else stall_writes()
