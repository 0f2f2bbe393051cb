import ssl

import pytest
from msgspec.structs import replace

from gridtwin.cli.log import add_node
from gridtwin.cluster.layout import Layout
from gridtwin.cluster.placement import place_nodes
from gridtwin.errors import InvalidInputError
from gridtwin.runtime.config import Address, ClusterConfig, NodeConfig
from gridtwin.runtime.config_file import save_config
from gridtwin.runtime.profile import ConnectionProfile, load_profile, save_profile
from gridtwin.runtime.security import Security
from tests.support.credentials import create_config

ADDRESS = Address("host-a.example", 7400)


NODES = NodeConfig("a", "api", 7400, ADDRESS.host), NodeConfig("b", "worker", 7400, "host-b.example")


@pytest.fixture
def config(tmp_path):
    return create_config(tmp_path / "secrets", NODES)


@pytest.fixture
def security(config):
    return Security.for_node(config, NODES[0])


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


def test_only_loopback_is_plain_and_only_by_default(config, security):
    always = Security.for_node(replace(config, tls="always"), NODES[0])
    for host in ("127.0.0.1", "127.8.0.1", "::1", "localhost"):
        assert security.get_public_server_context(Address(host, 1)) is None
        assert always.get_public_server_context(Address(host, 1)) is not None
    assert security.get_node_client_context(ADDRESS) is not None


def test_node_listener_accepts_only_this_clusters_nodes(config, security, tmp_path):
    server_context = security.get_node_server_context(ADDRESS)
    perform_handshake(Security.for_node(config, NODES[1]).mutual_client_context, server_context)
    for context in (
        Security.for_node(create_config(tmp_path / "other", NODES), NODES[0]).mutual_client_context,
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


def test_an_added_node_is_certified_only_where_the_authoritys_key_is(config, security):
    first, second = (NodeConfig(name, "log", 7400, "host-c.example") for name in "cd")
    added = Security.for_node(config, first)
    assert added.identity[1:] == ("log", "c")
    perform_handshake(added.mutual_client_context, security.get_node_server_context(ADDRESS))
    security.paths.ca_key.unlink()
    with pytest.raises(InvalidInputError, match=r"d@host-c\.example\.pem is missing"):
        Security.for_node(config, second)


def test_a_certified_node_starts_beside_an_authority_key_that_it_cannot_read(config, security):
    security.paths.ca_key.write_bytes(b"")
    assert Security.for_node(config, NODES[0]).certificate == security.certificate


def test_a_host_with_the_certificate_of_another_incarnation_does_not_start(config, security):
    security.paths.ca_key.unlink()
    with pytest.raises(InvalidInputError, match="incarnation=original; expected aaaa"):
        Security.for_node(replace(config, incarnation_id="a" * 24), NODES[0])


def test_adding_a_node_never_creates_another_authority(tmp_path):
    save_config(ClusterConfig(1, place_nodes(Layout(), ["a", "b", "c"])), tmp_path / "cluster.toml")
    with pytest.raises(InvalidInputError, match=r"ca\.key is missing; run this with the administrator's directory"):
        add_node(tmp_path, "spare-0", host="d")
    assert [path.name for path in tmp_path.iterdir()] == ["cluster.toml"]
