"""A process's secrets: its certificate, its TLS contexts, and what it needs to verify peers and credentials."""

import os
import ssl
from collections.abc import Sequence
from functools import cached_property
from pathlib import Path

import structlog
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.serialization import Encoding

from gridtwin.errors import AuthenticationError, InvalidInputError
from gridtwin.runtime.authority import create_signature, read_certificate, read_private_key
from gridtwin.runtime.certificates import Identity, certify_nodes, format_incarnation, is_revoked, parse_identity
from gridtwin.runtime.cluster_key import read_cluster_keys
from gridtwin.runtime.config import Address, ClusterConfig, NodeConfig
from gridtwin.runtime.credential_verifier import CredentialVerifier
from gridtwin.runtime.credentials import encode_base64
from gridtwin.runtime.partner import PARTNER_TOKEN_PREFIX, format_token_message, verify_token
from gridtwin.runtime.secret_paths import SecretPaths
from gridtwin.runtime.tls_policy import requires_tls

logger = structlog.get_logger()


class Security:
    """Each `get_*_context` returns None for plain TCP."""

    def __init__(self, config: ClusterConfig, certificate_paths: Sequence[Path]) -> None:
        """The process presents the first of `certificate_paths` that it can read."""
        self.paths, self._tls = SecretPaths.from_config(config), config.tls
        self._incarnation = format_incarnation(config.incarnation_id)
        self.set_nodes(config)
        readable_paths = (path for path in certificate_paths if os.access(path, os.R_OK))
        self.certificate_path = next(readable_paths, certificate_paths[0])
        for path in (self.paths.ca_certificate, self.certificate_path):
            if not path.is_file():
                raise InvalidInputError(
                    f"{path} is missing; write this host's files with `gridtwin cluster export-host`"
                )
        certificate = read_certificate(self.certificate_path)
        self.certificate, self.identity = certificate.public_bytes(Encoding.DER), parse_identity(certificate)
        self._key = read_private_key(self.certificate_path)
        if self.identity is not None and self.identity.incarnation != self._incarnation:
            raise InvalidInputError(
                f"{self.certificate_path} is for incarnation={self.identity.incarnation}; "
                f"expected {self._incarnation}. Write this host's files with `gridtwin cluster export-host`"
            )
        has_registry = self.paths.registry.exists()
        cluster_keys = None if has_registry or config.incarnation_id else read_cluster_keys(self.paths)
        ca_certificate = read_certificate(self.paths.ca_certificate)
        self.credentials = CredentialVerifier(ca_certificate, config.incarnation_id, cluster_keys)
        self.load_own_registry()

    @classmethod
    def from_config(cls, config: ClusterConfig, host: str | None = None) -> "Security":
        """For a command: the administrator in that directory, and elsewhere one of the nodes, of `host` if given."""
        paths = SecretPaths.from_config(config)
        _certify_if_possible(config, ())
        nodes = [node for node in config.nodes if host in (None, node.host)]
        own_paths = (
            *map(paths.get_node_certificate, nodes),
            *(paths.get_host_certificate(node.host) for node in nodes),
        )
        return cls(config, (paths.administrator_certificate, *own_paths) if paths.ca_key.exists() else own_paths)

    @classmethod
    def for_node(cls, config: ClusterConfig, node: NodeConfig) -> "Security":
        paths = SecretPaths.from_config(config)
        _certify_if_possible(config, [node])
        return cls(config, (paths.get_node_certificate(node), paths.get_host_certificate(node.host)))

    def set_nodes(self, config: ClusterConfig) -> None:
        self._names = {node.rpc_address: node.name for node in config.nodes}

    def load_own_registry(self) -> None:
        """Every change is written to the administrator's directory, whereas a host's export can be of any age."""
        if self.paths.registry.exists() and self.load_registry(self.paths.registry) and self.paths.ca_key.exists():
            self.credentials.is_informed = True

    def load_registry(self, path: Path) -> bool:
        """Return whether the file is intact. The metadata store and the other nodes have copies."""
        try:
            self.credentials.offer_registry(path.read_bytes())
        except (OSError, InvalidInputError) as error:
            logger.warning("registry_unreadable", path=str(path), error=str(error))
            return False
        return True

    @property
    def node_tokens(self) -> Sequence[bytes]:
        """Empty unless the cluster still has its cluster key."""
        return keys.node_tokens if (keys := self.credentials.cluster_keys) else ()

    def sign_message(self, message: bytes) -> bytes:
        return create_signature(self._key, message)

    def create_partner_token(self) -> str:
        """Return the bearer token by which the partner centre knows this node."""
        partner = self.credentials.registry.partner
        assert partner is not None
        signature = self.sign_message(format_token_message(partner.authority))
        return f"{PARTNER_TOKEN_PREFIX}.{encode_base64(self.certificate)}.{encode_base64(signature)}"

    def require_partner_token(self, token: str) -> None:
        """Raise AuthenticationError unless `token` is that of an API node of the partner centre."""
        verifier = self.credentials
        if (partner := verifier.registry.partner) is None:
            raise AuthenticationError("the cluster has no partner centre; run `gridtwin centre pair` there")
        certificate = verify_token(token, partner.authority, verifier.ca_certificate)
        if certificate is None or (identity := parse_identity(certificate)) is None or identity.role != "api":
            raise AuthenticationError("only the API nodes of the partner centre may send this request")
        if verifier.partner_signed is not None and is_revoked(certificate, verifier.partner_signed.registry):
            raise AuthenticationError(f"the certificate of {identity.name} has been revoked")

    def get_configured_name(self, address: Address) -> str | None:
        return self._names.get(address)

    def identify_peer(self, certificate: x509.Certificate) -> Identity | None:
        """Return None if `certificate` has no role. Raises AuthenticationError unless it is valid in this cluster."""
        try:
            certificate.verify_directly_issued_by(self.credentials.ca_certificate)
        except (ValueError, TypeError, InvalidSignature):
            raise AuthenticationError("the certificate was not issued by this cluster") from None
        if (identity := parse_identity(certificate)) is not None and identity.incarnation != self._incarnation:
            raise AuthenticationError(f"the peer has incarnation={identity.incarnation}; expected {self._incarnation}")
        if self.is_certificate_revoked(certificate):
            raise AuthenticationError(f"the certificate of {certificate.subject.rfc4514_string()} has been revoked")
        return identity

    def is_certificate_revoked(self, certificate: x509.Certificate) -> bool:
        return is_revoked(certificate, self.credentials.registry)

    def get_node_server_context(self, address: Address) -> ssl.SSLContext | None:
        return self._node_server_context if requires_tls(self._tls, address) else None

    def get_node_client_context(self, address: Address) -> ssl.SSLContext | None:
        return self.mutual_client_context if requires_tls(self._tls, address) else None

    def get_public_server_context(self, address: Address) -> ssl.SSLContext | None:
        """For gateways and HTTP clients, which authenticate with a credential instead of a certificate."""
        return self._public_server_context if requires_tls(self._tls, address) else None

    @cached_property
    def mutual_client_context(self) -> ssl.SSLContext:
        context = self._create_context(ssl.PROTOCOL_TLS_CLIENT)
        # The RPC handshake checks the node's name instead, which also holds behind a proxy.
        context.check_hostname = False
        return context

    @cached_property
    def _node_server_context(self) -> ssl.SSLContext:
        context = self._create_context(ssl.PROTOCOL_TLS_SERVER)
        context.verify_mode = ssl.CERT_REQUIRED
        context.num_tickets = 0
        return context

    @cached_property
    def _public_server_context(self) -> ssl.SSLContext:
        # Omitting the authority's certificate and session tickets shortens each of a storm's handshakes.
        context = self._create_context(ssl.PROTOCOL_TLS_SERVER, is_mutual=False)
        context.num_tickets = 0
        return context

    def _create_context(self, protocol: int, *, is_mutual: bool = True) -> ssl.SSLContext:
        context = ssl.SSLContext(protocol)
        context.minimum_version = ssl.TLSVersion.TLSv1_2
        try:
            if is_mutual:
                context.load_verify_locations(self.paths.ca_certificate)
            context.load_cert_chain(self.certificate_path)
        except OSError as error:
            raise InvalidInputError(f"the certificates in {self.paths.directory} are invalid: {error}") from error
        return context


def _certify_if_possible(config: ClusterConfig, nodes: Sequence[NodeConfig]) -> None:
    """On one machine, a node that was added or upgraded thus needs no further command."""
    if SecretPaths.from_config(config).ca_key.exists():
        try:
            certify_nodes(config, nodes)
        except (OSError, InvalidInputError) as error:  # The directory can be read-only, or the key another user's.
            logger.warning("certificate_not_issued", error=str(error))
