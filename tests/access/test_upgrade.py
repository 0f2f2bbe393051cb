"""A cluster with the data and the kind of secrets that 0.4.0 wrote retires its cluster key."""

import pytest
from msgspec.structs import replace

from gridtwin.cli.connections import run_operation
from gridtwin.cli.registry_changes import upgrade_if_needed
from gridtwin.cluster.placement import place_nodes
from gridtwin.cluster.supervisor import Supervisor
from gridtwin.files import read_toml
from gridtwin.runtime.authority import read_certificate
from gridtwin.runtime.config import ClusterConfig
from gridtwin.runtime.config_file import load_config, save_config
from gridtwin.runtime.credential_records import CredentialRecord, CredentialRecords
from gridtwin.runtime.credentials import Principal
from gridtwin.runtime.security import Security
from tests.cluster.test_commands import fetch_url, run_command
from tests.compatibility.test_stored_cluster import extract_archive
from tests.compatibility.write_cluster_fixture import LAYOUT
from tests.polling import retry_while_unavailable, wait_until
from tests.support.credentials import create_cluster_key_secrets, derive_credential

RECORDS = [
    CredentialRecord(Principal("operator", "ada", 2)),
    CredentialRecord(Principal("viewer", "operator", 1), True),
]
CREDENTIALS = {
    "initial": derive_credential("viewer", "viewer"),
    "issued": derive_credential("operator", "ada", 2),
    "replaced": derive_credential("operator", "ada", 1),
    "revoked": derive_credential("operator", "operator"),
    "forged": derive_credential("administrator", "x"),
}


def list_accepted_names(config):
    url = f"http://{config.get_nodes('api')[0].public_address}/v1/time"
    return [name for name, credential in CREDENTIALS.items() if fetch_url(url, credential)[0] == 200]


@pytest.mark.parametrize("options", [[], ["--new-authority"]], ids=["with_key", "without_key"])
def test_the_upgrade_and_a_restore_keep_exactly_the_credentials_in_use(tmp_path, options):
    extract_archive("cluster-0.4.0-final.tar.xz", directory := tmp_path / "grid")
    config = read_toml(config_path := directory / "cluster.toml", ClusterConfig)
    ports = {node.name: node.port for node in place_nodes(LAYOUT, (), None)}
    save_config(
        replace(config, nodes=tuple(replace(node, port=ports[node.name]) for node in config.nodes)), config_path
    )
    create_cluster_key_secrets(directory / "secrets")
    host_certificate, config = read_certificate(directory / "secrets/hosts/127.0.0.1.pem"), load_config(directory)
    with Supervisor(config_path) as supervisor:
        supervisor.wait_until_ready()
        records = CredentialRecords()
        run_operation(config, lambda cluster: retry_while_unavailable(records.restore_records, cluster.store, RECORDS))
        wait_until(lambda: list_accepted_names(config) == ["initial", "issued", "forged"])
        run_command("backup", directory, tmp_path / "backup")
        supervisor.pause_node("history-0")
        assert "history-0" in run_command("credentials", "upgrade", directory, expected_status=1)
        supervisor.resume_node("history-0")
        with pytest.MonkeyPatch.context() as patch:  # The restore below must not learn of the upgrade.
            patch.setenv("GRIDTWIN_KEY_DIRECTORY", str(tmp_path / "other-keys"))
            run_operation(config, lambda cluster: retry_while_unavailable(upgrade_if_needed, cluster))
        wait_until(lambda: list_accepted_names(config) == ["initial", "issued"])
        assert not list(directory.glob("secrets/cluster*"))
        assert Security.from_config(config).is_certificate_revoked(host_certificate)
        url = f"http://{config.get_nodes('api')[0].public_address}/v1/status"
        wait_until(lambda: fetch_url(url, CREDENTIALS["initial"])[0] == 200)
    restored = tmp_path / "restored"
    assert "No credential is valid yet" in run_command("restore", tmp_path / "backup", restored, *options)
    assert not list(restored.glob("secrets/cluster*"))
    run_command("credentials", "confirm", restored)
    assert options or Security.from_config(load_config(restored)).is_certificate_revoked(host_certificate)
    with Supervisor(restored) as supervisor:
        supervisor.wait_until_ready()
        assert list_accepted_names(config) == ["initial", "issued"]
