"""Issue, revoke, back up, restore and lose disks at random: nothing withdrawn is accepted without `confirm`."""

import os

import pytest

from gridtwin.backup import secret_files
from gridtwin.cli import registry_changes
from gridtwin.cluster import credential_follower, registry_editor
from gridtwin.cluster.confirmation import confirm_registry, select_registry
from gridtwin.runtime.credential_verifier import CredentialVerifier
from gridtwin.runtime.registry import Registry, SignedRegistry
from gridtwin.runtime.security import Security
from tests.access.simulation import CheckedLink, World

SEED_COUNT = 130
STEP_COUNT = 50


@pytest.fixture(autouse=True)
def skip_waits(monkeypatch):
    monkeypatch.setattr(registry_editor, "DISTRIBUTION_TIMEOUT_S", 0.0)
    monkeypatch.setattr(registry_editor, "STORE_TIMEOUT_S", 0.0)
    monkeypatch.setattr(os, "fsync", lambda _: None)
    monkeypatch.setattr(os, "fdatasync", lambda _: None)


async def run_seeds(directory, monkeypatch):
    for seed in range(SEED_COUNT):
        await World(directory / str(seed), seed, monkeypatch).run_steps(STEP_COUNT)


async def test_no_withdrawn_credential_is_accepted(tmp_path, monkeypatch):
    await run_seeds(tmp_path, monkeypatch)


def trust_export(security):
    if security.paths.registry.exists():
        security.credentials.is_informed = security.load_registry(security.paths.registry)


def apply_any_registry(verifier, data):
    verifier.signed = SignedRegistry(data, verifier.ca_certificate)


def confirm_at_once(backup, config, *arguments, restore=secret_files.restore_credentials, **options):
    restore(backup, config, *arguments, **options)
    if candidates := secret_files.read_candidates(secret_files.SecretPaths.from_config(config)):
        confirm_registry(config, select_registry(candidates)[0])


DISABLED_RULES = {
    "an_export_is_no_proof": (Security, "load_own_registry", trust_export),
    "one_peer_is_no_proof": (credential_follower, "SOURCE_COUNT", 1),
    "a_lost_store_is_no_proof": (CheckedLink, "get", lambda self, key: self.unchecked.get(key)),
    "the_highest_number_holds": (CredentialVerifier, "offer_registry", apply_any_registry),
    "changes_reach_the_key_directory": (registry_changes, "copy_to_key_directories", lambda *_: None),
    "changes_reach_the_backup": (registry_changes, "copy_to_backup", lambda *_: None),
    "a_restore_awaits_confirm": (secret_files, "restore_credentials", confirm_at_once),
    "other_incarnations_withdraw": (Registry, "has_withdrawn", lambda *_: False),
}


@pytest.mark.parametrize("rule", DISABLED_RULES)
async def test_the_check_fails_without_a_rule(tmp_path, monkeypatch, rule):
    monkeypatch.setattr(*DISABLED_RULES[rule])
    with pytest.raises(AssertionError, match=r"accepts a withdrawn credential|refuses a valid credential"):
        await run_seeds(tmp_path, monkeypatch)
