"""A node's secrets: TLS contexts, the token that authenticates it to other nodes, and the credential registry."""

import hmac
import ipaddress
import ssl
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

from gridtwin.errors import InvalidInputError
from gridtwin.runtime.config import Address, ClusterConfig, TlsMode
from gridtwin.runtime.credentials import CredentialRegistry


def is_loopback(host: str) -> bool:
    """Decide from the text alone, so that both ends of a connection agree whatever their resolvers return."""
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def requires_tls(tls: TlsMode, address: Address) -> bool:
    return tls == "always" or not is_loopback(address.host)


def format_url(tls: TlsMode, address: Address) -> str:
    return f"{'https' if requires_tls(tls, address) else 'http'}://{address}"


@dataclass(frozen=True)
class SecretPaths:
    directory: Path

    @property
    def cluster_key(self) -> Path:
        return self.directory / "cluster.key"

    @property
    def next_cluster_key(self) -> Path:
        """During a key rotation, nodes also accept this key and the previous one."""
        return self.directory / "cluster.next.key"

    @property
    def previous_cluster_key(self) -> Path:
        return self.directory / "cluster.previous.key"

    @property
    def ca_certificate(self) -> Path:
        return self.directory / "ca.pem"

    @property
    def ca_key(self) -> Path:
        """Needed only to add a host; nodes never read it."""
        return self.directory / "ca.key"

    def get_host_certificate(self, host: str) -> Path:
        """The file holds the certificate and its private key."""
        return self.directory / "hosts" / f"{host}.pem"


def create_registry(cluster_keys: Sequence[bytes]) -> CredentialRegistry:
    """Return a registry that signs with the first of `cluster_keys`, and accepts all."""
    return CredentialRegistry(*(hmac.digest(key, b"credential signing key", "sha256") for key in cluster_keys))


def read_key(path: Path) -> bytes:
    try:
        key = path.read_bytes().strip()
    except OSError as error:
        raise InvalidInputError(f"{path} is unreadable: {error.strerror}") from error
    if len(key) < 32:
        raise InvalidInputError(f"{path} has {len(key)} bytes; expected at least 32")
    return key


class Security:
    """`host` selects the certificate that this process presents. Each `get_*_context` returns None for plain TCP."""

    def __init__(
        self,
        secrets_directory: Path,
        host: str = "127.0.0.1",
        tls: TlsMode = "off_loopback",
        incarnation_id: str | None = None,
    ) -> None:
        self.paths = SecretPaths(secrets_directory)
        self.certificate_path = self.paths.get_host_certificate(host)
        self._tls = tls
        for path in (self.paths.cluster_key, self.paths.ca_certificate, self.certificate_path):
            if not path.is_file():
                raise InvalidInputError(
                    f"{path} is missing; write this host's files with `gridtwin cluster export-host`"
                )
        key_paths = (self.paths.cluster_key, self.paths.next_cluster_key, self.paths.previous_cluster_key)
        keys = [read_key(path) for path in key_paths if path.exists()]
        # A restore keeps the keys, so only `incarnation_id` separates its nodes from those of the earlier cluster.
        purpose = b"node token" + (incarnation_id or "").encode()
        self.accepted_node_tokens = [hmac.digest(key, purpose, "sha256") for key in keys]
        self.node_token = self.accepted_node_tokens[0]
        self.credentials = create_registry(keys)

    @classmethod
    def from_config(cls, config: ClusterConfig, host: str | None = None) -> "Security":
        """Without `host`, as in an administrator's command, use the first host whose certificate is present."""
        paths = SecretPaths(Path(config.secrets_directory))
        if host is None:
            available_hosts = (node.host for node in config.nodes if paths.get_host_certificate(node.host).exists())
            host = next(available_hosts, config.nodes[0].host)
        return cls(paths.directory, host, config.tls, config.incarnation_id)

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
        # The authority signs only nodes, and all nodes have the same privileges.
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
