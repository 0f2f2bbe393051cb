"""The files of a secrets directory: the administrator's, or the part of it that a host gets."""

import contextlib
import fcntl
import os
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from gridtwin.runtime.config import ClusterConfig, NodeConfig

REGISTRY_NAME = "credentials.registry"
"""In the secrets directory, and in each node's data directory."""


@dataclass(frozen=True)
class SecretPaths:
    directory: Path

    @classmethod
    def from_config(cls, config: ClusterConfig) -> "SecretPaths":
        return cls(Path(config.secrets_directory))

    @property
    def ca_certificate(self) -> Path:
        return self.directory / "ca.pem"

    @property
    def ca_key(self) -> Path:
        """Signs certificates and the registry. No host gets it."""
        return self.directory / "ca.key"

    @property
    def administrator_certificate(self) -> Path:
        """With its private key. The administrator's commands present it to the nodes."""
        return self.directory / "administrator.pem"

    @property
    def issued_serials(self) -> Path:
        """Of every certificate that a host has been given, for the revocation list of etcd."""
        return self.directory / "issued.json"

    @property
    def registry(self) -> Path:
        return self.directory / REGISTRY_NAME

    @property
    def unconfirmed_registries(self) -> Path:
        """Those that a restore has found, for `gridtwin credentials confirm`."""
        return self.directory / "unconfirmed.registries"

    @property
    def backup_key_share(self) -> Path:
        """Only on a host."""
        return self.directory / "backup.share"

    @property
    def cluster_keys(self) -> tuple[Path, Path, Path]:
        """Of a cluster from 0.4.0 or earlier: the key in use, and the next and the previous one of a rotation."""
        directory = self.directory
        return directory / "cluster.key", directory / "cluster.next.key", directory / "cluster.previous.key"

    @property
    def converted_credentials(self) -> Path:
        """The hashes of the credentials of `cluster_keys`. A backup has them in clear, for `--new-authority`."""
        return self.directory / "cluster.credentials"

    def get_node_certificate(self, node: NodeConfig) -> Path:
        """With its private key."""
        return self.directory / "hosts" / f"{node.name}@{node.host}.pem"

    def list_node_certificates(self, host: str) -> list[Path]:
        return sorted((self.directory / "hosts").glob(f"*@{host}.pem"))

    def is_certificate(self, path: Path) -> bool:
        """Return whether `path` is that of a node's or the administrator's certificate."""
        return path == self.administrator_certificate or (path.parent == self.directory / "hosts" and "@" in path.name)

    def get_host_certificate(self, host: str) -> Path:
        """Of a cluster from 0.4.0 or earlier. It names no role, and counts only together with the cluster key."""
        return self.directory / "hosts" / f"{host}.pem"

    def list_host_certificates(self) -> list[Path]:
        return [path for path in sorted((self.directory / "hosts").glob("*.pem")) if "@" not in path.name]


@contextlib.contextmanager
def lock_directory(directory: Path) -> Iterator[None]:
    """Exclude the other commands and starting nodes that write to `directory`. It is not reentrant."""
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield
    finally:
        os.close(descriptor)
