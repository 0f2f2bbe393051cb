import logging

import pytest
from structlog.testing import capture_logs

from gridtwin.runtime.logs import shorten_tls_disconnection

CLOSED_SOCKET = "unable to perform operation on <TCPTransport closed=True reading=False 0x1>; the handler is closed"


@pytest.mark.parametrize(("error_text", "expected_events"), [(CLOSED_SOCKET, ["tls_connection_lost"]), ("a bug", [])])
def test_only_a_tls_write_to_a_closed_socket_loses_its_traceback(error_text, expected_events):
    exception = (RuntimeError, RuntimeError(error_text), None)
    record = logging.makeLogRecord({"msg": "Fatal error on SSL protocol\nprotocol: ...", "exc_info": exception})
    with capture_logs() as lines:
        assert shorten_tls_disconnection(record) == (not expected_events)
    assert [line["event"] for line in lines] == expected_events
