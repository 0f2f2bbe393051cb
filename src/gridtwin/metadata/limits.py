"""The limits on keys and values, which are the same for every store."""

from gridtwin.errors import InvalidInputError

MAX_KEY_BYTES = 1024
MAX_VALUE_BYTES = 1 << 20
"""Below etcd's default request limit of 1.5 MiB."""
OPERATION_TIMEOUT_S = 2.0


def validate_entry(key: str, value: bytes | None = None) -> None:
    if not 0 < len(key.encode()) <= MAX_KEY_BYTES:
        raise InvalidInputError(f"metadata key={key[:80]!r} must have 1 to {MAX_KEY_BYTES} bytes")
    if value is not None and len(value) > MAX_VALUE_BYTES:
        raise InvalidInputError(f"the value of key={key!r} has {len(value)} bytes; expected at most {MAX_VALUE_BYTES}")


def get_prefix_end(prefix: str) -> bytes:
    """Return an exclusive upper bound of exactly the keys that start with `prefix`; UTF-8 has no byte 0xFF."""
    return prefix.encode() + b"\xff"
