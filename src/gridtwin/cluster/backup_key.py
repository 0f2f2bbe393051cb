"""The key that encrypts the secrets in backups, and the shares from which any two hosts' files give it.

It is derived from the authority's key, so it is the same for every backup. A share is a point on a line over a prime
field that meets the axis at the key (Shamir's scheme with a threshold of 2), so one share says nothing about it.
"""

import codecs
import hashlib
import hmac
import re
from collections.abc import Sequence
from pathlib import Path

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV

from gridtwin.errors import InvalidInputError
from gridtwin.runtime.authority import Authority

_PRIME = 2**255 - 19
_POINT_PATTERN = re.compile(rb"\s*gridtwin-backup-key-1 ([0-9a-f]{1,64}) ([0-9a-f]{64})\s*")


class BackupKey:
    def __init__(self, value: int) -> None:
        self._value = value
        self._cipher = AESSIV(hashlib.sha512(value.to_bytes(32)).digest())

    def encrypt_file(self, name: str, content: bytes) -> bytes:
        """The result is the same each time, so an unchanged file is stored once."""
        return self._cipher.encrypt(b"\0" + content, [name.encode()])  # Older OpenSSL refuses an empty message.

    def decrypt_file(self, name: str, data: bytes) -> bytes:
        try:
            return self._cipher.decrypt(data, [name.encode()])[1:]
        except InvalidTag:
            raise InvalidInputError(f"the backup key does not decrypt {name}; expected this cluster's") from None

    def encode(self) -> bytes:
        return _encode_point(0, self._value)


def derive_backup_key(authority: Authority) -> BackupKey:
    return BackupKey(_derive_number(authority, "backup key"))


def create_share(authority: Authority, host: str) -> bytes:
    x = 1 + _derive_number(authority, f"share of {host}") % 2**128
    return _encode_point(x, (_derive_number(authority, "backup key") + _derive_number(authority, "slope") * x) % _PRIME)


def read_backup_key(paths: Sequence[Path]) -> BackupKey:
    """`paths` has the key's file, or the shares of two hosts."""
    points = dict(map(_read_point, paths))
    if 0 in points:
        return BackupKey(points[0])
    if len(points) < 2:
        raise InvalidInputError(f"{paths[0]} is one host's share of the backup key; expected those of two hosts")
    (x_a, y_a), (x_b, y_b), *_ = points.items()
    return BackupKey((y_a * x_b - y_b * x_a) * pow(x_b - x_a, -1, _PRIME) % _PRIME)


def _derive_number(authority: Authority, purpose: str) -> int:
    secret = authority.key.private_numbers().private_value.to_bytes(32)
    return int.from_bytes(hmac.digest(secret, f"gridtwin {purpose}".encode(), "sha512")) % _PRIME


def _encode_point(x: int, y: int) -> bytes:
    return f"gridtwin-backup-key-1 {x:x} {y:064x}\n".encode()


def _read_point(path: Path) -> tuple[int, int]:
    try:
        with path.open("rb") as file:
            match = _POINT_PATTERN.fullmatch(file.read(1024).removeprefix(codecs.BOM_UTF8))
    except OSError as error:
        raise InvalidInputError(f"key_file={str(path)!r} is unreadable: {error.strerror}") from error
    if match is None or max(point := (int(match[1], 16), int(match[2], 16))) >= _PRIME:
        raise InvalidInputError(f"key_file={str(path)!r} is neither a backup.key nor a backup.share")
    return point
