"""Structured logs: one JSON object per line on standard error."""

import contextlib
import logging
import os
import re
import sys
from typing import Any

import structlog

from gridtwin.errors import InvalidInputError

LOG_LEVEL_VARIABLE = "GRIDTWIN_LOG_LEVEL"

_CREDENTIAL_PATTERN = re.compile(r"g(?:(?:t1|s[12])\.[a-z]+|c1)\.[\w.-]+")


class _StandardErrorLogger:
    """Unlike structlog's own loggers, it discards a line instead of raising when the disk is full."""

    def write_line(self, line: str) -> None:
        with contextlib.suppress(OSError):
            os.write(sys.stderr.fileno(), f"{line}\n".encode())

    debug = info = warning = error = exception = critical = write_line


def redact_credentials(logger: object, method_name: str, line: Any) -> str:
    """Remove credentials that a library's message or a traceback quotes."""
    return _CREDENTIAL_PATTERN.sub("<credential>", line)


def shorten_tls_disconnection(record: logging.LogRecord) -> bool:
    """Replace uvloop's traceback for a TLS write to a closed socket with one line.

    It occurs when `create_connection` is cancelled or times out just as the handshake ends, before any message is sent.
    """
    error = record.exc_info[1] if record.exc_info else None
    is_closed_socket = isinstance(error, RuntimeError) and str(error).endswith("the handler is closed")
    if is_closed_socket and str(record.msg).startswith("Fatal error on SSL protocol"):
        structlog.get_logger().info("tls_connection_lost")
        return False
    return True


def configure_logging(node_name: str) -> None:
    level_name = os.environ.get(LOG_LEVEL_VARIABLE, "info")
    level = logging.getLevelNamesMapping().get(level_name.upper())
    if level is None:
        raise InvalidInputError(f"{LOG_LEVEL_VARIABLE}={level_name!r}; expected debug, info, warning or error")

    def add_node_name(logger: object, method_name: str, event: Any) -> Any:
        event.setdefault("node", node_name)
        return event

    processors: list[Any] = [
        add_node_name,
        structlog.processors.add_log_level,
        structlog.processors.TimeStamper(fmt="iso", utc=True),
        structlog.processors.format_exc_info,
        structlog.processors.JSONRenderer(),
        redact_credentials,
    ]
    structlog.configure(
        processors=processors,
        wrapper_class=structlog.make_filtering_bound_logger(level),
        logger_factory=lambda *names: _StandardErrorLogger(),
        cache_logger_on_first_use=True,
    )
    library_handler = logging.StreamHandler(sys.stderr)
    library_handler.setFormatter(
        structlog.stdlib.ProcessorFormatter(
            processors=[structlog.stdlib.ProcessorFormatter.remove_processors_meta, *processors]
        )
    )
    logging.basicConfig(handlers=[library_handler], level=logging.WARNING, force=True)
    logging.getLogger("asyncio").addFilter(shorten_tls_disconnection)
    logging.captureWarnings(True)
