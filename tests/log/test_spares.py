import pytest

from gridtwin.cluster.placement import parse_host
from gridtwin.log.membership import Membership, NodeRecord
from gridtwin.log.reconfiguration import rank_spares
from gridtwin.runtime.config import NodeConfig


def create_node(name, host_text):
    host = parse_host(host_text)
    return NodeConfig(name, "log", 0, host.name, failure_domain=host.failure_domain)


@pytest.mark.parametrize(
    ("member_hosts", "spare_hosts", "expected_hosts"),
    [
        ("a b c", "a b c d", "c d"),
        ("a@r1 b@r2 c@r3", "a d@r1 e@r3 f@r4", "e@r3 f@r4"),
        ("a a a", "a b", "b a"),
        ("a@r1 a@r2 a@r3", "a@r1 a@r3", "a@r3"),
        ("a@r1 b@r1 c@r1", "a@r1 d@r1", "d@r1"),
    ],
)
def test_spare_shares_no_machine_or_domain_with_a_survivor(member_hosts, spare_hosts, expected_hosts):
    members = tuple(create_node(f"log-{index}", host) for index, host in enumerate(member_hosts.split()))
    records = [NodeRecord(create_node(host, host), 0, None) for host in spare_hosts.split()]
    membership = Membership(0, 0, members)
    for ranked in (
        rank_spares(records, membership, "log-2"),
        rank_spares(records, membership.remove_member("log-2"), None),
    ):
        assert [record.node.name for record in ranked] == expected_hosts.split()
