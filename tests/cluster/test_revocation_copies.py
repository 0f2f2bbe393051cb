"""A change of a credential is confirmed only once it would outlast a loss of the metadata store."""

import asyncio

from gridtwin.cli.connections import run_operation
from gridtwin.cli.credentials import RoleName, issue_credential, revoke_credential
from gridtwin.cluster.initialization import initialize_cluster
from gridtwin.cluster.supervisor import Supervisor
from gridtwin.runtime.credentials import PUBLIC_ROLES, CredentialRecord, GetCredentialRecords
from tests.archive.test_lost_model import LAYOUT
from tests.log.harness import retry_call
from tests.polling import TIMEOUT_S


def count_copies(config, name):
    async def fetch_records(cluster):
        clients = [cluster.peers.get(node.rpc_address) for node in config.nodes if node.role in PUBLIC_ROLES]
        arguments = GetCredentialRecords(), list[CredentialRecord], TIMEOUT_S
        return await asyncio.gather(*(retry_call(client.call, *arguments) for client in clients))

    return sum(record.principal.name == name for records in run_operation(config, fetch_records) for record in records)


def test_two_nodes_have_a_confirmed_revocation_or_replacement(small_system, tmp_path, monkeypatch):
    monkeypatch.setattr("gridtwin.cluster.revocations.COPY_TIMEOUT_S", TIMEOUT_S)
    with Supervisor(initialize_cluster(tmp_path / "grid", small_system, LAYOUT)) as supervisor:
        supervisor.wait_until_ready()
        revoke_credential(supervisor.config_path, "viewer")
        assert count_copies(supervisor.config, "viewer") >= 2
        issue_credential(supervisor.config_path, "operator", RoleName.OPERATOR, tmp_path / "operator.toml")
        assert count_copies(supervisor.config, "operator") >= 2
