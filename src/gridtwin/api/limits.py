"""The size and rate limits of the API. docs/api.md and /openapi.json state the same numbers."""

from gridtwin.runtime.rate_limits import RateLimit

MAX_BODY_BYTES = 64 * 1024
MAX_AUDITED_BODY_BYTES = 8 * 1024
MAX_REQUEST_LINE_BYTES = 32 * 1024
BODY_TIMEOUT_S = 10.0
MAX_AUDITED_PATH_LENGTH = 1024
MAX_ANONYMOUS_CONNECTIONS = 1024
MAX_AUTHENTICATED_CONNECTIONS = 4096
MAX_SOCKETS = 2048
MAX_SOCKETS_PER_PERSON = 256
MAX_SCANS_PER_PERSON = 256
"""Running or waiting."""
MAX_SOCKET_MESSAGE_BYTES = 64 * 1024
MAX_BUFFERED_RESPONSE_BYTES = 256 * 2**20
"""Bulk responses that are being sent; further bulk requests get a retry signal."""
MAX_BUFFERED_RESPONSE_BYTES_PER_PERSON = 32 * 2**20

PUBLIC = RateLimit("public", 1000, 2000)
INTERACTIVE = RateLimit("interactive", 200, 1000)
BULK = RateLimit("bulk", 20, 200)
WRITE = RateLimit("write", 10, 200)
SOCKET_MESSAGES = RateLimit("socket_messages", 500, 1000)
"""Per connection."""
SOCKET_PINGS = RateLimit("socket_pings", 10, 50)
"""Per connection, with pongs."""
SUBSCRIPTION_CHANGES = RateLimit("subscription_changes", 10, 50)
"""Per connection."""
SIGN_IN = RateLimit("sign_in", 0.5, 200)
"""It also limits sign-outs, each of which is a write to the metadata store."""
AUDIT_BYTES = RateLimit("audit", 2048, 8 * 2**20, "bytes")
FORBIDDEN_AUDIT_BYTES = RateLimit("forbidden_audit", 32, 128 * 1024, "bytes")
"""For the requests that a person's role does not permit."""
PROMPT_REFUSALS = RateLimit("refusals", 20, 500)
REFUSAL_DELAY_S = 1.0
"""Beyond PROMPT_REFUSALS. A client that ignores retry delays then gets one response per connection and second."""
PROMPT_WRITES = RateLimit("prompt_writes", 12, 10)
"""While another person subscribes, further writes wait. The rate is above that of WRITE, so the queue drains."""
REQUEST_CPU = RateLimit("request_cpu", 0.1, 0.01, "CPU seconds")
SOCKET_CPU = RateLimit("socket_cpu", 0.25, 0.01, "CPU seconds")
"""Beyond these, a person's requests wait and their sockets skip versions. The burst is what others wait at most."""
