"""The key that every host of a cluster from 0.4.0 or earlier holds, until `gridtwin credentials upgrade` retires it.

Its credentials end in an HMAC, and are valid unless a record revokes them. Nodes present a token derived from it.
"""

import hmac
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from gridtwin.errors import AuthenticationError, InvalidInputError
from gridtwin.runtime.credential_records import CredentialRecord
from gridtwin.runtime.credentials import (
    CLUSTER_KEY_SESSION_PREFIX,
    PERSON_ROLES,
    TOKEN_PREFIX,
    UNKNOWN_ISSUER_MESSAGE,
    Principal,
    encode_base64,
    format_body,
)
from gridtwin.runtime.registry import Entry, Registry, State, create_entry
from gridtwin.runtime.secret_paths import SecretPaths

MIN_KEY_BYTES = 32


class ClusterKeys:
    def __init__(self, current: bytes, following: bytes | None = None, previous: bytes | None = None) -> None:
        self._current, self._previous = current, previous
        self._keys = [key for key in (current, following, previous) if key is not None]
        self.node_tokens = [hmac.digest(key, b"node token", "sha256") for key in self._keys]
        """The first is presented, and all are accepted."""

    def find_key(self, credential: str) -> bytes:
        """Return the key that has signed `credential`, or raise AuthenticationError."""
        for key in self._keys:
            if hmac.compare_digest(credential, _sign_body(key, credential.rpartition(".")[0])):
                return key
        raise AuthenticationError(UNKNOWN_ISSUER_MESSAGE)

    def sign_session(self, principal: Principal, parent_credential: str) -> str:
        return _sign_body(self.find_key(parent_credential), format_body(CLUSTER_KEY_SESSION_PREFIX, principal))

    def convert_credentials(self, records: Sequence[CredentialRecord], gateway_ids: Iterable[str]) -> Registry:
        """Return a registry of the credentials that are in use: each record's, and the initial ones of other names."""
        initial = [*(Principal(role, role) for role in PERSON_ROLES), *(Principal("gateway", id) for id in gateway_ids)]
        latest = {principal.subject: CredentialRecord(principal) for principal in initial}
        for record in records:
            latest[record.principal.subject] = record.merge_record(latest.get(record.principal.subject))
        return Registry(None, entries={subject: self._convert_record(record) for subject, record in latest.items()})

    def _convert_record(self, record: CredentialRecord) -> tuple[Entry, ...]:
        def derive_entry(key: bytes, state: State) -> Entry:
            entry = create_entry(_sign_body(key, format_body(TOKEN_PREFIX, record.principal)))
            return replace(entry, state=State.REVOKED if record.is_revoked else state, is_derived=True)

        outgoing = (derive_entry(self._previous, State.OUTGOING),) if self._previous else ()
        return *outgoing, derive_entry(self._current, State.VALID)


def read_cluster_keys(paths: SecretPaths) -> ClusterKeys | None:
    """Return None if the directory has no cluster key."""
    keys: list[bytes | None] = []
    for path in paths.cluster_keys:
        try:
            keys.append(key := path.read_bytes().strip())
        except FileNotFoundError:
            keys.append(None)
            continue
        except OSError as error:
            raise InvalidInputError(f"{path} is unreadable: {error.strerror}") from error
        if len(key) < MIN_KEY_BYTES:
            raise InvalidInputError(f"{path} has {len(key)} bytes; expected at least {MIN_KEY_BYTES}")
    return None if keys[0] is None else ClusterKeys(keys[0], *keys[1:])


def delete_cluster_keys(paths: SecretPaths) -> None:
    """Also delete the certificates that the hosts have used with them."""
    for path in (paths.converted_credentials, *reversed(paths.cluster_keys), *paths.list_host_certificates()):
        path.unlink(missing_ok=True)


def _sign_body(cluster_key: bytes, body: str) -> str:
    key = hmac.digest(cluster_key, b"credential signing key", "sha256")
    return f"{body}.{encode_base64(hmac.digest(key, body.encode(), 'sha256')[:24])}"
