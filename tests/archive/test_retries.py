"""A backup outlasts the failures that S3 documents as transient, and a schedule outlasts a failed backup."""

import io
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer
from types import SimpleNamespace

import pytest

from gridtwin.backup import schedule
from gridtwin.cli.backup import _run_backup
from gridtwin.errors import InvalidInputError, UnavailableError
from gridtwin.log import object_stores

CONFLICT, SLOW_DOWN, DENIED = (409, "ConditionalRequestConflict"), (503, "SlowDown"), (403, "AccessDenied")


@pytest.mark.parametrize(
    ("errors", "expected_count", "is_stored"),
    [([CONFLICT, SLOW_DOWN, SLOW_DOWN, CONFLICT], 5, True), ([SLOW_DOWN] * 20, 7, False), ([DENIED], 1, False)],
)
def test_an_upload_is_repeated_while_the_server_asks_for_that(monkeypatch, errors, expected_count, is_stored):
    pytest.importorskip("boto3")
    monkeypatch.setattr(object_stores, "FIRST_S3_RETRY_DELAY_S", 0.001)
    for name, value in {"AWS_ACCESS_KEY_ID": "id", "AWS_SECRET_ACCESS_KEY": "secret", "NO_PROXY": "*"}.items():
        monkeypatch.setenv(name, value)
    bodies, remaining = [], iter(errors)

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_PUT(self):
            bodies.append(self.rfile.read(int(self.headers["Content-Length"])))
            status, code = next(remaining, (200, None))
            body = f"<Error><Code>{code}</Code></Error>".encode() if code else b""
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            self.send_header("Connection", "close")
            self.end_headers()
            self.wfile.write(body)

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        store, failure = object_stores.S3ObjectStore("s3://grid", f"http://127.0.0.1:{server.server_port}"), None
        try:
            store.write_object("key", io.BytesIO(b"content"))
        except UnavailableError as error:
            failure = error
        server.shutdown()
    assert (bodies, failure is None) == ([b"content"] * expected_count, is_stored)


def test_a_failed_backup_is_repeated_before_the_next_is_due(monkeypatch):
    outcomes, delays_s, messages, numbers = iter([False, False, True, False]), [], [], []

    def run_backup(previous_number):
        numbers.append(previous_number)
        if not next(outcomes):
            raise UnavailableError("no quorum")
        return 7

    monkeypatch.setattr(schedule, "time", SimpleNamespace(sleep=delays_s.append, monotonic=lambda: 0.0))
    with pytest.raises(StopIteration):
        schedule.run_periodically(run_backup, 900, messages.append)
    assert (delays_s, len(messages)) == ([5, 10, 900, 5], 3)
    assert numbers == [0, 0, 0, 7, 7]


def test_a_schedule_begins_no_new_backup_below_a_lost_mount(tmp_path):
    with pytest.raises(InvalidInputError, match="lacks snapshot 7"):
        _run_backup(tmp_path, str(tmp_path / "mount" / "backup"), None, False, 7)
    assert not (tmp_path / "mount").exists()
