"""Secrets and credentials for tests: of a running cluster, of nodes in the test's process, and as 0.4.0 wrote them."""

import asyncio
import base64
import functools
import hmac
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cryptography import x509
from cryptography.x509.oid import NameOID

from gridtwin.cli.credentials import RoleName, issue_credential
from gridtwin.cluster.initialization import create_secrets, get_profile_path
from gridtwin.runtime.authority import Authority, create_authority
from gridtwin.runtime.config import ClusterConfig, NodeConfig
from gridtwin.runtime.credentials import format_subject
from gridtwin.runtime.profile import load_profile
from gridtwin.runtime.registry import save_registry, sign_registry
from gridtwin.runtime.secret_paths import SecretPaths
from gridtwin.runtime.security import Security
from tests.polling import retry_while_unavailable

CLUSTER_KEY = b"k" * 64


@functools.cache
def fetch_credential(config_path, role, name):
    """Return a credential of the running cluster, the same for each call."""
    if name == role:
        return load_profile(get_profile_path(config_path, role)).credential
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor() as executor:
        arguments = config_path, name, RoleName(role), (path := Path(directory, "profile.toml"))
        executor.submit(asyncio.run, retry_while_unavailable(asyncio.to_thread, issue_credential, *arguments)).result()
        return load_profile(path).credential


def create_config(directory, nodes=(), **settings):
    """Return a configuration whose secrets exist in `directory`."""
    config = ClusterConfig(1, tuple(nodes), secrets_directory=str(directory), **settings)
    create_secrets(config, ())
    return config


def create_security(directory, tls="off_loopback", public_hosts=()):
    """Return that of a log node, which may send only that role's messages."""
    node = NodeConfig("log", "log", 1)
    return Security.for_node(create_config(directory, [node], tls=tls, public_hosts=public_hosts), node)


@functools.cache
def _get_shared_directory():
    return tempfile.TemporaryDirectory()


@functools.cache
def get_administrator_security():
    """For servers and clients of any role in the test's process."""
    return Security.from_config(create_config(_get_shared_directory().name))


class LocalIssuer:
    """Changes the registry of nodes in the test's process, without a metadata store."""

    def __init__(self, security):
        self._security, self._credentials = security, {}
        self.verifiers = [security.credentials]

    def get_credential(self, role, name):
        """Return the same for each call. It replaces no other."""
        if (role, name) not in self._credentials:
            credential = self._credentials[role, name] = self._security.credentials.registry.create_credential(
                role, name
            )
            self.change_registry(lambda registry: registry.add_credentials([credential], keeps_earlier=True))
        return self._credentials[role, name]

    def revoke_credentials(self, name, *, is_gateway=False):
        self.change_registry(lambda registry: registry.revoke_subjects(format_subject(name, is_gateway=is_gateway)))

    def change_registry(self, change):
        paths, verifier = self._security.paths, self._security.credentials
        signed = sign_registry(change(verifier.registry), Authority(paths))
        save_registry(signed, paths.registry, verifier.ca_certificate)
        for each in self.verifiers:
            each.offer_registry(signed.data)


def create_cluster_key_secrets(directory, hosts=("127.0.0.1",)):
    """Write the secrets of a cluster of 0.4.0, with CLUSTER_KEY."""
    authority = create_authority(paths := SecretPaths(Path(directory)))
    paths.cluster_keys[0].write_bytes(CLUSTER_KEY)
    for host in hosts:
        subject = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, "gridtwin node")])
        paths.get_host_certificate(host).parent.mkdir(exist_ok=True)
        paths.get_host_certificate(host).write_bytes(
            authority.issue_certificate(subject, {host, "localhost", "127.0.0.1"})[1]
        )


def derive_credential(role, name, generation=0, cluster_key=CLUSTER_KEY):
    """Return what 0.4.0 issued, and what anyone with `cluster_key` can compute."""

    def encode(data):
        return base64.urlsafe_b64encode(data).rstrip(b"=").decode()

    body, key = (
        f"gt1.{role}.{encode(name.encode())}.{generation}",
        hmac.digest(cluster_key, b"credential signing key", "sha256"),
    )
    return f"{body}.{encode(hmac.digest(key, body.encode(), 'sha256')[:24])}"
