"""Decides whether a credential is valid, from the newest registry that this process knows. It does no I/O."""

import functools
from collections.abc import Callable

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from gridtwin.errors import AuthenticationError, InvalidInputError, UnavailableError
from gridtwin.runtime.cluster_key import ClusterKeys
from gridtwin.runtime.credential_records import CredentialRecords
from gridtwin.runtime.credentials import (
    MAX_CREDENTIAL_LENGTH,
    SESSION_PREFIX,
    UNKNOWN_ISSUER_MESSAGE,
    Principal,
    decode_base64,
    encode_base64,
    format_body,
    parse_principal,
)
from gridtwin.runtime.registry import Entry, Registry, SignedRegistry, compute_digest, derive_session_key

MAX_CACHED_SESSION_COUNT = 4096
RETRY_DELAY_S = 1.0


class CredentialVerifier:
    def __init__(
        self, ca_certificate: x509.Certificate, incarnation_id: str | None, cluster_keys: ClusterKeys | None = None
    ) -> None:
        self.ca_certificate, self.incarnation_id = ca_certificate, incarnation_id
        self.cluster_keys = cluster_keys
        """They apply until the first registry arrives."""
        self.signed: SignedRegistry | None = None
        self.partner_signed: SignedRegistry | None = None
        """The newest known of the partner centre that `signed` names."""
        self.registry = Registry(incarnation_id)
        """What both say together. It is empty, with number 0, until a signed one is known."""
        self._entries_by_digest: dict[bytes, Entry] | None = None
        self.is_informed = cluster_keys is not None
        """Whether `signed` covers what this node has confirmed before. An export can be of any age."""
        self.records = CredentialRecords(self._notify_listeners)
        self._listeners: list[Callable[[], None]] = []

    @property
    def partner_order(self) -> tuple[int, int]:
        return (0, 0) if self.partner_signed is None else self.partner_signed.registry.order

    def add_revocation_listener(self, listener: Callable[[], None]) -> None:
        """Call `listener` after each change; it must close the connections whose principal `is_revoked`."""
        self._listeners.append(listener)

    def offer_registry(self, data: bytes) -> None:
        """Apply `data` if it is newer. Raises InvalidInputError unless the authority signed it for this incarnation."""
        if self.signed is not None and data == self.signed.data:
            return
        signed = SignedRegistry(data, self.ca_certificate)
        if signed.registry.incarnation_id != self.incarnation_id:
            raise InvalidInputError(
                f"the registry is for incarnation_id={signed.registry.incarnation_id}; expected {self.incarnation_id}"
            )
        if signed.registry.order > self.registry.order:
            partners = signed.registry.partner, self.registry.partner
            if len({partner and partner.ca_certificate for partner in partners}) > 1:
                self.partner_signed = None
            self.signed, self.cluster_keys = signed, None
            self._merge_registries()

    def offer_partner_registry(self, data: bytes) -> None:
        """Apply `data` if it is newer. Raises InvalidInputError unless the partner's authority signed it."""
        if (partner := self.registry.partner) is None or (self.partner_signed and data == self.partner_signed.data):
            return
        signed = SignedRegistry(data, partner.authority)
        offered, known = signed.registry, self.partner_signed.registry if self.partner_signed else None
        is_restored = known is not None and known.incarnation_id != offered.incarnation_id
        if known is None or (offered.signed_us > known.signed_us if is_restored else offered.order > known.order):
            self.partner_signed = signed
            self._merge_registries()

    def _merge_registries(self) -> None:
        assert self.signed is not None
        self.registry, self._entries_by_digest = self.signed.registry, None
        if self.partner_signed is not None:
            self.registry = self.registry.merge_partner(self.partner_signed.registry)
        self._notify_listeners()

    def _find_entry(self, credential: str) -> Entry | None:
        if self._entries_by_digest is None:
            self._entries_by_digest = {item.digest: item for items in self.registry.entries.values() for item in items}
        return self._entries_by_digest.get(compute_digest(credential))

    def authenticate(self, credential: str) -> Principal:
        """Return the holder of `credential`, or raise AuthenticationError. No error message quotes the credential.

        Raises UnavailableError while the node cannot tell.
        """
        if not credential:
            raise AuthenticationError("the credential is missing")
        if len(credential) > MAX_CREDENTIAL_LENGTH or not credential.isascii():
            raise AuthenticationError("the credential is malformed")
        if self.cluster_keys is not None:
            self.cluster_keys.find_key(credential)
            principal = parse_principal(credential)
        elif self.signed is None:
            message = "the node has no registry of credentials; after a restore, run `gridtwin credentials confirm`"
            raise UnavailableError(message, RETRY_DELAY_S)
        elif not self.is_informed:
            raise UnavailableError("the node has not yet learned which credentials are revoked", RETRY_DELAY_S)
        elif credential.startswith(SESSION_PREFIX):
            principal = self._verify_session(credential)
        elif (entry := self._find_entry(credential)) is not None:
            self._require_valid(principal := entry.principal, entry.is_valid)
        else:
            raise AuthenticationError(UNKNOWN_ISSUER_MESSAGE)
        self.require_not_revoked(principal)
        return principal

    def require_not_revoked(self, principal: Principal) -> None:
        self._require_valid(principal, not self.is_revoked(principal))

    def is_revoked(self, principal: Principal) -> bool:
        record = self.records.get_record(principal)
        if record is not None and record.has_session_ended(principal.session_id):
            return True
        if self.cluster_keys is not None:
            return record is not None and principal.generation < record.principal.generation + record.is_revoked
        return not any(
            entry.is_valid and (entry.role, entry.generation) == (principal.role, principal.generation)
            for entry in self.registry.entries.get(principal.subject, ())
        )

    def sign_session(self, principal: Principal, parent_credential: str) -> str:
        """Return the credential of the session `principal`, which is valid for as long as `parent_credential` is."""
        if self.cluster_keys is not None:
            return self.cluster_keys.sign_session(principal, parent_credential)
        body = format_body(SESSION_PREFIX, principal)
        signature = derive_session_key(parent_credential).sign(_format_session(self.incarnation_id, body))
        return f"{body}.{encode_base64(signature)}"

    def _verify_session(self, credential: str) -> Principal:
        principal, (body, _, signature) = parse_principal(credential), credential.rpartition(".")
        issuers = [self.incarnation_id, *([self.partner_signed.registry.incarnation_id] if self.partner_signed else ())]
        messages = [_format_session(incarnation_id, body) for incarnation_id in issuers]
        for entry in self.registry.entries.get(principal.subject, ()):
            is_parent = (entry.role, entry.generation) == (principal.role, principal.generation)
            if is_parent and any(_has_session_signature(entry.session_key, item, signature) for item in messages):
                self._require_valid(principal, entry.is_valid)
                return principal
        raise AuthenticationError(UNKNOWN_ISSUER_MESSAGE)

    def _require_valid(self, principal: Principal, is_valid: bool) -> None:
        if not is_valid:
            cause = "signed out, revoked or replaced" if principal.session_id else "revoked or replaced"
            raise AuthenticationError(f"the credential of name={principal.name!r} has been {cause}")

    def _notify_listeners(self) -> None:
        for listener in self._listeners:
            listener()


def _format_session(incarnation_id: str | None, body: str) -> bytes:
    """A restore forgets the later sign-outs, so no session may outlive the incarnation that began it."""
    return f"{incarnation_id} {body}".encode()


@functools.lru_cache(MAX_CACHED_SESSION_COUNT)
def _has_session_signature(public_key: bytes, message: bytes, signature: str) -> bool:
    try:
        Ed25519PublicKey.from_public_bytes(public_key).verify(decode_base64(signature), message)
    except (InvalidSignature, ValueError):
        return False
    return True
