"""The registry: the hashes of the valid credentials, and the revoked certificates, signed by the authority.

Nodes can verify it and pass it on, but cannot add to it. Of two registries of one incarnation, that with the higher
number holds. See journal/signed-registry.md.
"""

import contextlib
import hashlib
import secrets
from collections.abc import Callable, Iterable, Mapping, Sequence
from enum import IntEnum
from functools import cached_property, partial
from pathlib import Path

import msgspec
import zstandard
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from gridtwin.errors import InvalidInputError
from gridtwin.files import write_file_atomically
from gridtwin.model.times import get_system_time_us
from gridtwin.runtime.authority import Authority, create_signature, has_valid_signature
from gridtwin.runtime.config import NodeConfig
from gridtwin.runtime.credentials import (
    PUBLIC_ROLES,
    TOKEN_PREFIX,
    CredentialRole,
    Principal,
    encode_base64,
    format_body,
    parse_principal,
    validate_name,
)
from gridtwin.runtime.partner import Partner
from gridtwin.runtime.secret_paths import lock_directory

MAGIC = b"gridtwin registry 1\n"
SECRET_BYTES = 24
DIGEST_BYTES = 16
MAX_REVOKED_COUNT = 2
"""For each name. An older credential is refused like that of another cluster."""


class State(IntEnum):
    VALID = 0
    OUTGOING = 1
    """Valid until the rotation that has begun is finished."""
    REVOKED = 2


class Entry(msgspec.Struct, frozen=True, array_like=True):
    role: CredentialRole
    name: str
    generation: int
    digest: bytes
    session_key: bytes
    """For a person, the public key of `derive_session_key`."""
    state: State = State.VALID
    is_derived: bool = False
    """Whoever has the cluster key of 0.4.0 or earlier can compute the credential."""

    @property
    def principal(self) -> Principal:
        return Principal(self.role, self.name, self.generation)

    @property
    def is_valid(self) -> bool:
        return self.state != State.REVOKED


class BackupTarget(msgspec.Struct, frozen=True):
    """Where a restore looks for the newest registry."""

    location: str
    endpoint_url: str | None
    key_directory: str


class Registry(msgspec.Struct, frozen=True):
    incarnation_id: str | None
    number: int = 0
    signed_us: int = 0
    entries: Mapping[str, tuple[Entry, ...]] = {}
    """By `Principal.subject`, in ascending order of generation."""
    revoked_serials: frozenset[str] = frozenset()
    """In decimal, because MessagePack has no integers of their size."""
    revocation_list: bytes = b""
    """`revoked_serials` as a CRL, for etcd."""
    backup_target: BackupTarget | None = None
    host_generations: Mapping[str, int] = {}
    """A host's certificates of a lower generation are revoked, also those whose serial numbers are not known."""
    nodes: tuple[NodeConfig, ...] = ()
    added_shards: tuple[int, ...] = ()
    nodes_revision: int = 0
    """As in ClusterConfig. `nodes` is empty while it is 0."""
    partner: Partner | None = None

    @property
    def order(self) -> tuple[int, int]:
        return self.number, self.signed_us

    def get_valid_entry(self, subject: str) -> Entry | None:
        return next((entry for entry in reversed(self.entries.get(subject, ())) if entry.is_valid), None)

    def create_credential(self, role: CredentialRole, name: str) -> str:
        """Return a new credential of the next generation. It is valid only once `add_credentials` has listed it."""
        validate_name(name)
        entries = self.entries.get(Principal(role, name).subject)
        principal = Principal(role, name, entries[-1].generation + 1 if entries else 0)
        return f"{format_body(TOKEN_PREFIX, principal)}.{encode_base64(secrets.token_bytes(SECRET_BYTES))}"

    def add_credentials(self, credentials: Iterable[str], *, keeps_earlier: bool = False) -> "Registry":
        """Revoke the earlier credentials of the same names, unless it `keeps_earlier`.

        An outgoing one of the same role stays valid until its rotation is finished.
        """
        entries = dict(self.entries)
        for entry in map(create_entry, credentials):
            earlier = entries.get(subject := entry.principal.subject, ())
            if not keeps_earlier:
                earlier = _set_state(earlier, State.REVOKED, partial(_is_replaced_by, entry))
            entries[subject] = (*earlier, entry)
        return replace(self, entries=entries)

    def set_state(self, state: State, is_selected: Callable[[Entry], bool]) -> "Registry":
        """A revoked credential never becomes valid again."""
        return replace(
            self, entries={key: _set_state(items, state, is_selected) for key, items in self.entries.items()}
        )

    def revoke_subjects(self, *subjects: str) -> "Registry":
        return self.set_state(State.REVOKED, lambda entry: entry.principal.subject in subjects)

    def revoke_serials(self, serials: Iterable[int | str]) -> "Registry":
        return replace(self, revoked_serials=self.revoked_serials.union(map(str, serials)))

    def revoke_host(self, host: str, known_serials: Iterable[int]) -> "Registry":
        generations = {**self.host_generations, host: self.host_generations.get(host, 0) + 1}
        return replace(self.revoke_serials(known_serials), host_generations=generations)

    def has_withdrawn(self, entry: Entry) -> bool:
        """Return whether this registry has reached the generation of `entry`, which is another's, and refuses it."""
        entries = self.entries.get(entry.principal.subject, ())
        is_listed = any(item.digest == entry.digest and item.is_valid for item in entries)
        return bool(entries) and entries[-1].generation >= entry.generation and not is_listed

    def list_digests(self) -> set[bytes]:
        return {entry.digest for entries in self.entries.values() for entry in entries}

    def merge_partner(self, other: "Registry") -> "Registry":
        """Add what the partner's registry says. A credential is valid if one lists it, and neither has withdrawn it.

        So two credentials that the centres have issued for one name, each without knowing the other's, are both void.
        """
        entries = dict(self.entries)
        for subject, theirs in other.entries.items():
            if (ours := entries.setdefault(subject, theirs)) != theirs:
                states: dict[bytes, State] = {}
                for items, judge in ((ours, other), (theirs, self)):
                    for entry in items:
                        state = State.REVOKED if judge.has_withdrawn(entry) else entry.state
                        states[entry.digest] = max(state, states.get(entry.digest, state))
                merged = {entry.digest: replace(entry, state=states[entry.digest]) for entry in (*theirs, *ours)}
                ordered = sorted(merged.values(), key=lambda entry: (entry.generation, entry.digest))
                entries[subject] = _set_state(ordered, State.VALID, lambda _: False)
        partner = self.partner
        if partner is not None and other.has_later_nodes(partner):
            partner = replace(
                partner,
                nodes=tuple(node for node in other.nodes if node.role in PUBLIC_ROLES),
                incarnation_id=other.incarnation_id,
                nodes_revision=other.nodes_revision,
                signed_us=other.signed_us,
            )
        return replace(self, entries=entries, partner=partner)

    def has_later_nodes(self, described: Partner) -> bool:
        """Return whether this registry's list supersedes `described`, which is the other centre's view of this one."""
        if self.incarnation_id == described.incarnation_id:
            return self.nodes_revision > described.nodes_revision
        return bool(self.nodes) and self.signed_us > described.signed_us


class SignedRegistry:
    """`data` is MAGIC, the signature's length in one byte, the signature, and the compressed body."""

    def __init__(self, data: bytes, ca_certificate: x509.Certificate) -> None:
        """Raise InvalidInputError unless the authority has signed `data`."""
        start = len(MAGIC) + 1
        end = start + int.from_bytes(data[start - 1 : start])
        if not data.startswith(MAGIC) or not has_valid_signature(ca_certificate, MAGIC + data[end:], data[start:end]):
            raise InvalidInputError("the registry is damaged, or was not signed by this cluster's authority")
        self.data = data
        self.registry = msgspec.msgpack.decode(zstandard.decompress(data[end:]), type=Registry)

    @cached_property
    def entries_by_digest(self) -> dict[bytes, Entry]:
        return {entry.digest: entry for entries in self.registry.entries.values() for entry in entries}


def sign_registry(registry: Registry, authority: Authority) -> SignedRegistry:
    """Sign `registry` under the next number."""
    registry = replace(
        registry,
        number=registry.number + 1,
        signed_us=get_system_time_us(),
        revocation_list=authority.create_revocation_list(map(int, registry.revoked_serials)),
    )
    body = zstandard.compress(msgspec.msgpack.encode(registry))
    signature = create_signature(authority.key, MAGIC + body)
    return SignedRegistry(MAGIC + bytes([len(signature)]) + signature + body, authority.certificate)


def read_registry(path: Path, ca_certificate: x509.Certificate) -> SignedRegistry | None:
    """Return None if there is no such file."""
    try:
        return SignedRegistry(path.read_bytes(), ca_certificate)
    except FileNotFoundError:
        return None
    except (OSError, InvalidInputError) as error:
        raise InvalidInputError(f"{path}: {error}") from error


def save_registry(signed: SignedRegistry, path: Path, ca_certificate: x509.Certificate) -> None:
    """Write `signed` unless `path` has a newer registry, as it can after a concurrent command."""
    with lock_directory(path.parent):
        with contextlib.suppress(InvalidInputError):
            if (saved := read_registry(path, ca_certificate)) and saved.registry.order >= signed.registry.order:
                return
        write_file_atomically(path, signed.data)


def compute_digest(credential: str) -> bytes:
    return hashlib.sha256(credential.encode()).digest()[:DIGEST_BYTES]


def derive_session_key(credential: str) -> Ed25519PrivateKey:
    """Return the key that signs the sessions of `credential`, so that only a node that is shown it can begin one."""
    return Ed25519PrivateKey.from_private_bytes(
        hashlib.sha256(b"gridtwin session key\n" + credential.encode()).digest()
    )


def create_entry(credential: str) -> Entry:
    holder = parse_principal(credential)
    session_key = b"" if holder.role == "gateway" else derive_session_key(credential).public_key().public_bytes_raw()
    return Entry(holder.role, holder.name, holder.generation, compute_digest(credential), session_key)


def _is_replaced_by(successor: Entry, entry: Entry) -> bool:
    return entry.state != State.OUTGOING or entry.role != successor.role


def _set_state(
    entries: Sequence[Entry], state: State, is_selected: Callable[[Entry], bool] = lambda _: True
) -> tuple[Entry, ...]:
    entries = [replace(entry, state=state) if entry.is_valid and is_selected(entry) else entry for entry in entries]
    forgotten = [entry for entry in entries if not entry.is_valid][:-MAX_REVOKED_COUNT]
    return tuple(entry for entry in entries if entry not in forgotten)
