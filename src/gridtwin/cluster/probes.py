"""Reads what a node's monitoring port tells without a credential."""

import contextlib
import http.client

from gridtwin.runtime.config import NodeConfig
from gridtwin.runtime.security import Security


def fetch_monitoring_header(security: Security, node: NodeConfig, path: str, name: str, timeout_s: float) -> str | None:
    """Return None if the node does not answer, or not with the header `name`. It blocks."""
    address = node.monitoring_address
    if (ssl_context := security.get_node_client_context(address)) is None:
        connection = http.client.HTTPConnection(address.host, address.port, timeout=timeout_s)
    else:
        connection = http.client.HTTPSConnection(address.host, address.port, timeout=timeout_s, context=ssl_context)
    with contextlib.closing(connection):
        try:
            connection.request("GET", path)
            return connection.getresponse().getheader(name)
        except (OSError, http.client.HTTPException):
            return None
