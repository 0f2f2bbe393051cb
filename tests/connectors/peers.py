"""Devices of other implementations: `python peers.py PROTOCOL PORT [TLS_DIRECTORY]`.

Each line of standard input is a JSON list of states, which are applied at once. A state has seven analog values
and three positions. Each line is answered with "ready".
"""

import datetime
import json
import logging
import os
import sys
import threading
import time

ANALOG_COUNT, BREAKER_COUNT = 7, 3


def start_iec104(port, tls_directory):
    """lib60870, through c104. Its event queue holds 100 messages."""
    import c104

    security = None
    if tls_directory:
        security = c104.TransportSecurity(validate=True, only_known=False)
        security.set_certificate(f"{tls_directory}/device.crt", f"{tls_directory}/device.key")
        security.set_ca_certificate(f"{tls_directory}/ca.crt")
    server = c104.Server(ip="127.0.0.1", port=port, transport_security=security)
    station, types = server.add_station(common_address=1), [c104.Type.M_ME_TF_1] * 7 + [c104.Type.M_DP_TB_1] * 3
    points = [station.add_point(io_address=address, type=item) for address, item in enumerate(types, 1)]

    def apply_states(states):
        for analogs, positions in states:
            now = datetime.datetime.now(datetime.UTC)
            infos = [c104.ShortInfo(float(value), recorded_at=now) for value in analogs]
            infos += [c104.DoubleInfo(c104.Double.ON if on else c104.Double.OFF, recorded_at=now) for on in positions]
            for point, info in zip(points, infos, strict=True):
                if point.value != info.value:
                    point.info = info
                    if server.is_running:
                        point.transmit(c104.Cot.SPONTANEOUS)
        if not server.is_running:
            server.start()

    return apply_states


def start_dnp3(port, tls_directory):
    """opendnp3, through yadnp3. Its event buffers hold 50 events of each type, and its events have no time."""
    import opendnp3 as dnp

    class Commands(dnp.ICommandHandler):
        def Begin(self):
            os._exit(1)

    config = dnp.OutstationStackConfig(dnp.DatabaseConfig(ANALOG_COUNT))
    config.link.LocalAddr, config.link.RemoteAddr = 1, 3
    config.outstation.eventBufferConfig = dnp.EventBufferConfig.AllTypes(50)
    config.outstation.params.allowUnsolicited = True
    manager, handlers = dnp.DNP3Manager(1), (Commands(), dnp.IOutstationApplication())
    arguments = "server", dnp.LogLevels(0), dnp.ServerAcceptMode.CloseExisting, dnp.IPEndpoint("127.0.0.1", port)
    if tls_directory:
        tls = dnp.TLSConfig(*(f"{tls_directory}/{name}" for name in ("ca.crt", "device.crt", "device.key")))
        channel = manager.AddTLSServer(*arguments, tls, None)
    else:
        channel = manager.AddTCPServer(*arguments, None)
    outstation = channel.AddOutstation("outstation", *handlers, config)

    def apply_states(states, references=(manager, handlers, channel)):
        updates, online = dnp.UpdateBuilder(), dnp.Flags(1)
        for analogs, positions in states:
            for index, value in enumerate(analogs):
                updates.Update(dnp.Analog(round(value), online), index, dnp.EventMode.Detect)
            for index, is_closed in enumerate(positions):
                state = dnp.DoubleBit.DETERMINED_ON if is_closed else dnp.DoubleBit.DETERMINED_OFF
                updates.Update(dnp.DoubleBitBinary(state), index, dnp.EventMode.Detect)
        outstation.Apply(updates.Build())
        outstation.Enable()

    return apply_states


def start_c37118(port, tls_directory):
    """pyc37, which sends at most 10 frames a second."""
    from pyc37.frame import ConfigFrame2, DataFrame
    from pyc37.pmu import Pmu

    logging.disable()
    names = ["V", *(f"A{index}" for index in range(1, ANALOG_COUNT)), *(f"D{index}" for index in range(16))]
    units = [(1, "v")], [(1, "rms")] * (ANALOG_COUNT - 1), [(0, 0xFFFF)]
    config = ConfigFrame2(1, 10**6, 1, "PMU", 1, (True,) * 4, 1, ANALOG_COUNT - 1, 1, names, *units, 50, 1, 200)
    pmu, state = Pmu(1, 200, port, "127.0.0.1", set_timestamp=False), []
    pmu.set_configuration(config)

    def send_frames():
        while True:
            (voltage, *analogs), positions = state[-1]
            word = sum(is_closed << bit for bit, is_closed in enumerate(positions))
            frame = DataFrame(1, 0, [(voltage, 0.0)], 0.0, 0.0, analogs, [word], config)
            second, fraction = divmod(time.time_ns() // 1000, 10**6)
            frame.set_soc(second)
            frame.set_frasec(fraction)
            pmu.send(frame.convert2bytes())
            time.sleep(0.2)

    def apply_states(states):
        state.append(states[-1])
        if len(state) == 1:
            pmu.run()
            threading.Thread(target=send_frames, daemon=True).start()

    return apply_states


if __name__ == "__main__":
    protocol, port, *tls_directory = sys.argv[1:]
    start = {"iec104": start_iec104, "dnp3": start_dnp3, "c37118": start_c37118}[protocol]
    apply_states = start(int(port), "".join(tls_directory))
    for line in os.fdopen(os.dup(0)):  # A forked child of pyc37 would wait for the lock of sys.stdin.
        apply_states(json.loads(line))
        print("ready", flush=True)
    os.killpg(0, 9)  # The test has ended. This process leads its own group, which includes pyc37's children.
