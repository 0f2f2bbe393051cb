import ssl

import pytest

from gridtwin.cli.log import add_node
from gridtwin.cluster.layout import Layout
from gridtwin.cluster.placement import place_nodes
from gridtwin.errors import InvalidInputError
from gridtwin.runtime.certificates import create_secrets
from gridtwin.runtime.config import Address, ClusterConfig
from gridtwin.runtime.config_file import save_config
from gridtwin.runtime.profile import ConnectionProfile, load_profile, save_profile
from gridtwin.runtime.security import Security

ADDRESS = Address("host-a.example", 7400)


@pytest.fixture
def security(tmp_path):
    create_secrets(tmp_path / "secrets", [ADDRESS.host, "host-b.example"])
    return Security(tmp_path / "secrets", ADDRESS.host)


def perform_handshake(client_context, server_context, host=ADDRESS.host):
    """Connect the two contexts in memory."""
    to_server, to_client = ssl.MemoryBIO(), ssl.MemoryBIO()
    pending = [
        client_context.wrap_bio(to_client, to_server, server_hostname=host),
        server_context.wrap_bio(to_server, to_client, server_side=True),
    ]
    while pending:
        endpoint = pending.pop(0)
        try:
            endpoint.do_handshake()
        except ssl.SSLWantReadError:
            pending.append(endpoint)


def create_profile(security):
    return ConnectionProfile((ADDRESS,), "gt1.secret", security.paths.ca_certificate.read_text())


def test_only_loopback_is_plain_and_only_by_default(security):
    always = Security(security.paths.directory, ADDRESS.host, "always")
    for host in ("127.0.0.1", "127.8.0.1", "::1", "localhost"):
        assert security.get_public_server_context(Address(host, 1)) is None
        assert always.get_public_server_context(Address(host, 1)) is not None
    assert security.get_node_client_context(ADDRESS) is not None


def test_node_listener_accepts_only_this_clusters_nodes(security, tmp_path):
    server_context = security.get_node_server_context(ADDRESS)
    perform_handshake(Security(security.paths.directory, "host-b.example").mutual_client_context, server_context)
    create_secrets(tmp_path / "other", [ADDRESS.host])
    for context in (
        Security(tmp_path / "other", ADDRESS.host).mutual_client_context,
        create_profile(security).get_ssl_context(ADDRESS),
    ):
        with pytest.raises(ssl.SSLError):
            perform_handshake(context, server_context)


def test_profile_verifies_the_servers_name(security):
    client_context = create_profile(security).get_ssl_context(ADDRESS)
    perform_handshake(client_context, security.get_public_server_context(ADDRESS))
    with pytest.raises(ssl.SSLCertVerificationError):
        perform_handshake(client_context, security.get_public_server_context(ADDRESS), "host-b.example")


def test_profile_is_private(security, tmp_path):
    profile = create_profile(security)
    save_profile(profile, tmp_path / "profile.toml")
    assert load_profile(tmp_path / "profile.toml") == profile
    assert "secret" not in repr(profile)
    for path in (tmp_path / "profile.toml", *security.paths.directory.rglob("*")):
        assert path.stat().st_mode & 0o077 == 0


def test_adding_a_host_keeps_existing_secrets(security):
    with pytest.raises(InvalidInputError, match=r"host-c\.example\.pem is missing"):
        Security(security.paths.directory, "host-c.example")
    create_secrets(security.paths.directory, ["host-c.example"])
    added = Security(security.paths.directory, "host-c.example")
    assert added.node_token == security.node_token
    perform_handshake(added.mutual_client_context, security.get_node_server_context(ADDRESS))


def test_incarnations_with_the_same_keys_refuse_each_others_node_token(security):
    first, second = (Security(security.paths.directory, ADDRESS.host, incarnation_id=name) for name in "ab")
    assert first.node_token not in second.accepted_node_tokens + security.accepted_node_tokens
    assert security.node_token not in first.accepted_node_tokens


def test_adding_a_node_never_creates_another_cluster_key(tmp_path):
    save_config(ClusterConfig(1, place_nodes(Layout(), ["a", "b", "c"])), tmp_path / "cluster.toml")
    with pytest.raises(InvalidInputError, match=r"ca\.key is required to issue a certificate for host=d"):
        add_node(tmp_path, "spare-0", host="d")
    assert [path.name for path in tmp_path.iterdir()] == ["cluster.toml"]
