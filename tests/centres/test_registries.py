"""The credentials of two centres with separate authorities, and the stamps that order their models."""

import random
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from gridtwin.backup import secret_files
from gridtwin.backup.registry_copies import copy_to_key_directories
from gridtwin.backup.snapshots import Backup
from gridtwin.cluster.confirmation import carry_over_registry, confirm_registry, read_candidates, select_registry
from gridtwin.cluster.node_list import copy_node_list
from gridtwin.cluster.pairing import describe_partner
from gridtwin.cluster.registry_editor import RegistryEditor
from gridtwin.cluster.rotation import begin_rotation, finish_rotation
from gridtwin.errors import AuthenticationError, InvalidInputError
from gridtwin.metadata.memory import MemoryStore
from gridtwin.rollout.stamps import PartnerState, StampRecord, choose_stamp_us, compute_stamp_us
from gridtwin.runtime.config import NodeConfig
from gridtwin.runtime.registry import State
from gridtwin.runtime.rpc_roles import may_send, may_send_with_partner
from gridtwin.runtime.security import Security
from tests.support.credentials import LocalIssuer, create_config

NODES = NodeConfig("api-0", "api", 1), NodeConfig("log-0", "log", 5, shard=0)


class Centre:
    def __init__(self, directory):
        self.config = create_config(directory, NODES, incarnation_id=directory.name.encode().hex().ljust(24, "0"))
        self.security = Security.for_node(self.config, NODES[0])
        self.verifier, self.change_registry = self.security.credentials, LocalIssuer(self.security).change_registry

    def issue_credential(self, name):
        credential = self.verifier.registry.create_credential("gateway", name)
        self.change_registry(lambda registry: registry.add_credentials([credential]))
        return credential

    def copy_from(self, other):
        self.verifier.offer_partner_registry(other.verifier.signed.data)

    def select_valid(self, credentials):
        def is_valid(credential):
            try:
                return bool(self.verifier.authenticate(credential))
            except AuthenticationError:
                return False

        return set(filter(is_valid, credentials))


@pytest.fixture
def centres(tmp_path):
    north, south = Centre(tmp_path / "north"), Centre(tmp_path / "south")
    for centre, other in ((north, south), (south, north)):
        partner = describe_partner(other.config, "other", "own")
        centre.change_registry(lambda registry, partner=partner: replace(registry, partner=partner))
    return north, south


@pytest.mark.parametrize("seed", range(20))
def test_a_credential_that_a_centre_has_refused_is_never_valid_there_again(centres, seed):
    generator, credentials, signed = random.Random(seed), [], {centre: [] for centre in centres}
    accepted, refused = ({centre: set() for centre in centres} for _ in range(2))
    for _ in range(40):
        centre, other = generator.sample(centres, 2)
        name, draw = generator.choice("ab"), generator.random()
        if draw < 0.3:
            credentials.append(centre.issue_credential(name))
        elif draw < 0.45:
            centre.change_registry(lambda registry, name=name: registry.revoke_subjects(f"gateway/{name}"))
        elif draw < 0.5:
            registry, added = begin_rotation(centre.verifier.registry)
            centre.change_registry(lambda _, registry=registry: registry)
            credentials += added
        elif draw < 0.6:
            if any(
                item.state == State.OUTGOING for items in centre.verifier.registry.entries.values() for item in items
            ):
                centre.change_registry(finish_rotation)
        elif signed[other]:  # An answer can be of any age.
            centre.verifier.offer_partner_registry(generator.choice(signed[other][-3:]))
        signed[centre].append(centre.verifier.signed.data)
        valid = centre.select_valid(credentials)
        assert not valid & refused[centre]
        refused[centre] |= accepted[centre] - valid
        accepted[centre] |= valid
    north, south = centres
    north.copy_from(south)
    south.copy_from(north)
    assert north.select_valid(credentials) == south.select_valid(credentials)
    assert not north.select_valid(refused[north] | refused[south])


def test_a_credential_of_either_centre_is_valid_at_both_and_outlasts_the_pair(centres):
    north, south = centres
    credentials = {north.issue_credential("a"), south.issue_credential("b")}
    north.copy_from(south)
    south.copy_from(north)
    north.change_registry(lambda registry: replace(registry, partner=None))
    assert north.select_valid(credentials) == south.select_valid(credentials) == credentials


@pytest.mark.parametrize("is_after_backup", [False, True])
async def test_a_restore_keeps_the_changes_that_the_partner_has_made(centres, tmp_path, monkeypatch, is_after_backup):
    """R502."""
    monkeypatch.setenv("GRIDTWIN_KEY_DIRECTORY", str(tmp_path / "keys"))
    monkeypatch.setattr("gridtwin.cluster.registry_exchange.ask_nodes", AsyncMock())
    (north, south), backup = centres, Backup(str(tmp_path / "backup"), None)
    revoked, editor = north.issue_credential("a"), RegistryEditor(north.config, north.security, MemoryStore(), None)
    backup.objects.create_markers()
    await secret_files.record_backup_target(backup, north.config, editor, print)
    south.copy_from(north)
    south.change_registry(lambda registry: registry.revoke_subjects("gateway/a"))
    issued = south.issue_credential("b")
    if is_after_backup:
        copy_to_key_directories(south.verifier.signed, south.verifier.ca_certificate, print)
    else:
        north.copy_from(south)
        await secret_files.record_backup_target(backup, north.config, editor, print)
    config = replace(north.config, incarnation_id="1" * 24)
    secret_files.restore_credentials(backup, config, [], print, is_new_authority=False)
    north.verifier = Security.from_config(config).credentials
    assert north.select_valid([revoked, issued]) == {issued}


def test_a_reset_keeps_a_revocation_that_the_partner_has_made(centres):
    """A604."""
    north, south = centres
    revoked, valid = north.issue_credential("a"), north.issue_credential("b")
    south.copy_from(north)
    south.change_registry(lambda registry: registry.revoke_subjects("gateway/a"))
    copy_to_key_directories(south.verifier.signed, south.verifier.ca_certificate, print)
    carry_over_registry(config := replace(north.config, incarnation_id="1" * 24))
    north.verifier = Security.from_config(config).credentials
    assert north.select_valid([revoked, valid]) == {valid}


@pytest.mark.parametrize("is_reset", [False, True])
async def test_a_trial_of_the_partner_adds_no_credential_and_revokes_none_unannounced(
    centres, tmp_path, monkeypatch, is_reset
):
    """A651."""
    monkeypatch.setenv("GRIDTWIN_KEY_DIRECTORY", str(tmp_path / "keys"))
    monkeypatch.setattr("gridtwin.cluster.registry_exchange.ask_nodes", AsyncMock())
    (north, south), backup = centres, Backup(str(tmp_path / "backup"), None)
    revoked, valid = north.issue_credential("a"), north.issue_credential("b")
    backup.objects.create_markers()
    editor = RegistryEditor(north.config, north.security, MemoryStore(), None)
    await secret_files.record_backup_target(backup, north.config, editor, print)
    south.copy_from(north)
    south.change_registry(lambda registry: registry)
    carry_over_registry(trial_config := replace(south.config, incarnation_id="2" * 24))
    trial = LocalIssuer(security := Security.from_config(trial_config))
    issued = security.credentials.registry.create_credential("gateway", "c")
    trial.change_registry(lambda registry: registry.add_credentials([issued]).revoke_subjects("gateway/a"))
    copy_to_key_directories(security.credentials.signed, security.credentials.ca_certificate, print)
    config = replace(north.config, incarnation_id="1" * 24)
    if is_reset:
        carry_over_registry(config)
    else:
        secret_files.restore_credentials(backup, config, [], print, is_new_authority=False)
    assert not north.security.paths.registry.exists()
    registry, withdrawn = select_registry(read_candidates(north.security.paths))
    assert [entry.name for entry in withdrawn if entry.role == "gateway"] == ["a"]
    confirm_registry(config, registry)
    north.verifier = Security.from_config(config).credentials
    assert north.select_valid([revoked, valid, issued]) == {valid}


def test_a_restored_partner_is_dialed_at_the_addresses_with_which_it_was_paired(centres):
    """R503."""
    north, south = centres

    def list_ports():
        return [node.port for node in north.verifier.registry.partner.nodes]

    def move_nodes(offset, **settings):
        return replace(south.config, nodes=tuple(replace(n, port=n.port + offset) for n in NODES), **settings)

    south.change_registry(lambda registry: copy_node_list(move_nodes(10, nodes_revision=1), registry))
    north.copy_from(south)
    assert list_ports() == [11, 15]
    carry_over_registry(restored := move_nodes(20, nodes_revision=1, incarnation_id="1" * 24))
    north.change_registry(lambda registry: replace(registry, partner=describe_partner(restored, "other", "own")))
    assert list_ports() == [21, 25]
    issuer = LocalIssuer(security := Security.from_config(restored))
    issuer.change_registry(lambda registry: copy_node_list(move_nodes(30, nodes_revision=2), registry))
    north.verifier.offer_partner_registry(security.credentials.signed.data)
    assert list_ports() == [31, 35]


def test_a_credential_that_is_issued_again_in_a_rotation_works_until_its_end(centres):
    """A509."""
    north, south = centres
    outgoing = north.issue_credential("a")
    north.change_registry(lambda registry: begin_rotation(registry)[0])
    credentials = [outgoing, north.issue_credential("a"), north.issue_credential("a")]
    south.copy_from(north)
    assert north.select_valid(credentials) == south.select_valid(credentials) == {outgoing, credentials[2]}
    north.change_registry(finish_rotation)
    assert north.select_valid(credentials) == {credentials[2]}


def test_only_the_partners_authority_signs_its_registry(centres, tmp_path):
    north, _ = centres
    for other in (north, Centre(tmp_path / "third")):
        with pytest.raises(InvalidInputError, match="not signed"):
            north.copy_from(other)


def test_only_a_valid_api_node_of_the_partner_has_a_token(centres):
    north, south = centres
    token = south.security.create_partner_token()
    north.security.require_partner_token(token)
    others = north.security, Security.for_node(south.config, NODES[1]), Security.from_config(south.config)
    for invalid in ("", "gc1..", "gc1.\u00e9.a", token[:-8], *(item.create_partner_token() for item in others)):
        with pytest.raises(AuthenticationError):
            north.security.require_partner_token(invalid)
    south.change_registry(lambda registry: registry.revoke_host("127.0.0.1", ()))
    north.copy_from(south)
    with pytest.raises(AuthenticationError, match="revoked"):
        north.security.require_partner_token(token)


def test_api_nodes_may_change_the_model_only_with_a_partner():
    assert may_send_with_partner("api", "ActivateModel")
    assert not may_send("api", "ActivateModel")
    assert not may_send_with_partner("worker", "ActivateModel")
    assert not may_send_with_partner("api", "OfferRegistry")


@pytest.mark.parametrize(
    ("record", "hashes", "expected_us"),
    [
        (None, "a", 0),
        (None, "ab", 1),
        (StampRecord(5, 1, {"b": 7}), "a", 5),
        (StampRecord(5, 1, {"b": 7, "c": 9}), "ab", 7),
        (StampRecord(5, 1, {"b": 7, "c": 9}), "abc", 7),
        (StampRecord(5, 1, {"b": 7}), "am", 5),
    ],
    ids=["first model", "no record", "pending", "one of two", "later change", "shard move"],
)
def test_only_an_activated_change_has_its_stamp(record, hashes, expected_us):
    activations = [
        SimpleNamespace(model_hash=name, first_version=number, first_as_of_us=1000 * number)
        for number, name in enumerate(hashes, 1)
    ]
    assert compute_stamp_us(record, activations) == expected_us


def test_a_change_outranks_the_partners_model_only_at_a_centre_that_is_not_behind():
    assert choose_stamp_us(5, PartnerState(5), 100) == 100
    assert 500 < choose_stamp_us(500, PartnerState(500), 100) != choose_stamp_us(500, PartnerState(500), 101)
    assert 5 <= choose_stamp_us(5, PartnerState(50, failed_stamp_us=50), 100) < 50
    with pytest.raises(InvalidInputError, match="still copying"):
        choose_stamp_us(5, PartnerState(50), 100)
