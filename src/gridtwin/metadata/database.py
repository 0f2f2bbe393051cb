"""The embedded store's table, in SQLite."""

import sqlite3
from pathlib import Path
from typing import Any

from gridtwin.errors import InvalidInputError, UnavailableError
from gridtwin.metadata.limits import get_prefix_end, validate_entry
from gridtwin.metadata.store import Versioned

FORMAT_VERSION = 1

_SCHEMA = f"""
BEGIN;
CREATE TABLE entries (key BLOB PRIMARY KEY, value BLOB NOT NULL, revision INTEGER NOT NULL);
CREATE TABLE counter (revision INTEGER NOT NULL);
INSERT INTO counter VALUES (0);
PRAGMA user_version = {FORMAT_VERSION};
COMMIT;
"""


class Database:
    """A write is synced before it returns. Without `path` the table is held in memory."""

    def __init__(self, path: Path | None = None) -> None:
        try:
            self._connection = sqlite3.connect(path or ":memory:")
            # The exclusive lock prevents a second process from serving the same file.
            self._connection.executescript(
                "PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;"
            )
            (format_version,) = self._connection.execute("PRAGMA user_version").fetchone()
            if format_version == 0:
                self._connection.executescript(_SCHEMA)
        except sqlite3.Error as error:
            raise InvalidInputError(f"{path} cannot be opened as a metadata database: {error}") from error
        if format_version not in (0, FORMAT_VERSION):
            raise InvalidInputError(f"{path} has format_version={format_version}; expected {FORMAT_VERSION}")

    def get(self, key: str) -> Versioned | None:
        validate_entry(key)
        rows = self._select("SELECT value, revision FROM entries WHERE key = ?", (key.encode(),))
        return Versioned(*rows[0]) if rows else None

    def list_prefix(self, prefix: str) -> dict[str, Versioned]:
        rows = self._select(
            "SELECT key, value, revision FROM entries WHERE key >= ? AND key < ? ORDER BY key",
            (prefix.encode(), get_prefix_end(prefix)),
        )
        return {key.decode(): Versioned(value, revision) for key, value, revision in rows}

    def compare_and_swap(self, key: str, expected_revision: int, value: bytes | None) -> int | None:
        validate_entry(key, value)
        entry = self.get(key)
        if (entry.revision if entry else 0) != expected_revision:
            return None
        try:
            with self._connection as transaction:
                transaction.execute("UPDATE counter SET revision = revision + 1")
                revision: int = transaction.execute("SELECT revision FROM counter").fetchone()[0]
                if value is None:
                    transaction.execute("DELETE FROM entries WHERE key = ?", (key.encode(),))
                else:
                    transaction.execute("REPLACE INTO entries VALUES (?, ?, ?)", (key.encode(), value, revision))
        except sqlite3.Error as error:
            raise UnavailableError(f"the metadata database cannot write key={key!r}: {error}", 1.0) from error
        return revision

    def close(self) -> None:
        self._connection.close()

    def _select(self, query: str, parameters: tuple[bytes, ...]) -> list[Any]:
        try:
            return self._connection.execute(query, parameters).fetchall()
        except sqlite3.Error as error:
            raise UnavailableError(f"the metadata database cannot be read: {error}", 1.0) from error
