"""A cluster's incarnation: its life from `init` or `restore` on. See journal/incarnations.md."""

import secrets

from xxhash import xxh32_hexdigest

_RANDOM_DIGIT_COUNT = 16


def create_incarnation_id(origin: bytes = b"") -> str:
    """Return random digits, and a checksum of them and `origin`, which identifies the restored snapshot."""
    return _append_checksum(secrets.token_hex(_RANDOM_DIGIT_COUNT // 2), origin)


def has_origin(incarnation_id: str, origin: bytes) -> bool:
    return incarnation_id == _append_checksum(incarnation_id[:_RANDOM_DIGIT_COUNT], origin)


def _append_checksum(digits: str, origin: bytes) -> str:
    return digits + xxh32_hexdigest(digits.encode(errors="replace") + origin)
