"""How the two ends of an RPC connection learn who the other is. It does no I/O.

With TLS, each takes the other's certificate from that handshake. On plain loopback, each proves that it holds the key
of its certificate, in three HELLO frames: Challenge, Proof, and the client's signature. The client sends nothing else
before it has the Proof, and the Proof names the server's address, so a process that holds a stopped node's port learns
nothing, and cannot relay the exchange to another node.
"""

import hmac
import secrets
from typing import NamedTuple

import msgspec
from cryptography import x509

from gridtwin.errors import AuthenticationError, InvalidInputError
from gridtwin.runtime.authority import has_valid_signature
from gridtwin.runtime.certificates import Identity, covers_host
from gridtwin.runtime.config import Address
from gridtwin.runtime.rpc_framing import NODE_TOKEN_PROTOCOL_VERSION, PROTOCOL_VERSION, FrameKind, RpcFrame
from gridtwin.runtime.rpc_roles import ADMINISTRATOR
from gridtwin.runtime.security import Security

NONCE_BYTES = 16


class Challenge(msgspec.Struct, array_like=True):
    certificate: bytes
    nonce: bytes


class Proof(msgspec.Struct, array_like=True):
    certificate: bytes
    nonce: bytes
    address: Address
    """On which the server listens."""
    signature: bytes = b""


class Peer(NamedTuple):
    role: str
    name: str
    certificate: x509.Certificate | None

    def is_revoked(self, security: Security) -> bool:
        if self.certificate is None:
            return not security.node_tokens
        return security.is_certificate_revoked(self.certificate)


_CLUSTER_KEY_HOLDER = Peer(ADMINISTRATOR, "a holder of the cluster key", None)


class ServerHandshake:
    def __init__(self, security: Security, address: Address, tls_certificate: bytes | None) -> None:
        self._security, self._address, self._tls_certificate = security, address, tls_certificate
        self._unproven: tuple[Peer, bytes] | None = None
        self.peer: Peer | None = None

    def handle_frame(self, frame: RpcFrame) -> bytes | None:
        """Return the body of the HELLO frame to reply with, if any. It sets `peer` at the end, or raises."""
        security = self._security
        if frame.kind != FrameKind.HELLO or frame.request_id not in (PROTOCOL_VERSION, NODE_TOKEN_PROTOCOL_VERSION):
            raise InvalidInputError(f"expected a HELLO frame with RPC protocol version {PROTOCOL_VERSION}")
        if self._unproven is not None:
            peer, message = self._unproven
            _require_signature(peer, message, bytes(frame.body))
            self.peer = peer
        elif self._tls_certificate is not None and (certified := _find_peer(security, self._tls_certificate)):
            self.peer = certified
        elif frame.request_id == NODE_TOKEN_PROTOCOL_VERSION or self._tls_certificate is not None:
            if not any(hmac.compare_digest(frame.body, token) for token in security.node_tokens):
                raise AuthenticationError("the peer has neither a node's certificate nor a valid node token")
            self.peer = _CLUSTER_KEY_HOLDER
        else:
            challenge = msgspec.msgpack.decode(frame.body, type=Challenge)
            proof = Proof(security.certificate, secrets.token_bytes(NONCE_BYTES), self._address)
            self._unproven = _require_peer(security, challenge.certificate), _format_message("client", challenge, proof)
            proof.signature = security.sign_message(_format_message("server", challenge, proof))
            return msgspec.msgpack.encode(proof)
        return None


class ClientHandshake:
    """`version` and `hello` are the request ID and the body of the first frame."""

    def __init__(self, security: Security, address: Address, tls_certificate: bytes | None) -> None:
        self._security, self._address = security, address
        self._challenge = Challenge(security.certificate, secrets.token_bytes(NONCE_BYTES))
        self.peer: Peer | None = None
        """None until `handle_proof` has succeeded, if that is needed."""
        self.version, self.hello = PROTOCOL_VERSION, b""
        if security.node_tokens:
            self.version, self.hello = NODE_TOKEN_PROTOCOL_VERSION, security.node_tokens[0]
            self.peer = (
                _find_peer(security, tls_certificate) if tls_certificate is not None else None
            ) or _CLUSTER_KEY_HOLDER
        elif tls_certificate is None:
            self.hello = msgspec.msgpack.encode(self._challenge)
        else:
            peer = _require_peer(security, tls_certificate)
            self._accept_server(peer, peer.certificate is not None and covers_host(peer.certificate, address.host))

    def handle_proof(self, frame: RpcFrame) -> bytes:
        """Return the body of the last HELLO frame."""
        proof = msgspec.msgpack.decode(frame.body, type=Proof)
        peer = _require_peer(self._security, proof.certificate)
        _require_signature(peer, _format_message("server", self._challenge, proof), proof.signature)
        self._accept_server(peer, proof.address == self._address)
        return self._security.sign_message(_format_message("client", self._challenge, proof))

    def _accept_server(self, peer: Peer, has_dialed_address: bool) -> None:
        """The address differs behind a proxy, and the configuration lacks a node that was added later."""
        is_configured = peer.name == self._security.get_configured_name(self._address)
        if not (has_dialed_address or is_configured or peer.role == ADMINISTRATOR):
            raise AuthenticationError(f"node {peer.name} answered, which does not belong at address={self._address}")
        self.peer = peer


def _format_message(signer: str, challenge: Challenge, proof: Proof) -> bytes:
    fields = "gridtwin rpc", signer, challenge, proof.certificate, proof.nonce, proof.address
    return msgspec.msgpack.encode(fields)


def _find_peer(security: Security, data: bytes) -> Peer | None:
    try:
        certificate = x509.load_der_x509_certificate(data)
    except (ValueError, x509.InvalidVersion):
        raise AuthenticationError("the peer's certificate is malformed") from None
    identity: Identity | None = security.identify_peer(certificate)
    return identity and Peer(identity.role, identity.name, certificate)


def _require_peer(security: Security, data: bytes) -> Peer:
    if (peer := _find_peer(security, data)) is None:
        raise AuthenticationError("the peer's certificate names no role; export its host again")
    return peer


def _require_signature(peer: Peer, message: bytes, signature: bytes) -> None:
    if peer.certificate is None or not has_valid_signature(peer.certificate, message, signature):
        raise AuthenticationError(f"the peer does not hold the key of the certificate of {peer.name}")
