"""Credentials and secrets through a backup and its restore (S8, Y204)."""

import asyncio
import shutil
from types import SimpleNamespace

import pytest

from gridtwin.backup.registry_copies import copy_to_key_directories
from gridtwin.backup.restore import RestoreOptions, restore_cluster
from gridtwin.backup.snapshots import Backup
from gridtwin.cluster.backup_key import create_share
from gridtwin.cluster.control import fetch_publication_status, fetch_statuses
from gridtwin.cluster.host_export import export_host_directory
from gridtwin.cluster.initialization import initialize_cluster
from gridtwin.cluster.status_table import format_statuses
from gridtwin.cluster.supervisor import Supervisor
from gridtwin.errors import AuthenticationError, InvalidInputError, UnavailableError
from gridtwin.runtime.authority import Authority, read_certificate
from gridtwin.runtime.config_file import load_config
from gridtwin.runtime.profile import load_profile
from gridtwin.runtime.security import Security
from tests.archive.test_lost_model import LAYOUT
from tests.cluster.test_commands import fetch_url, run_command
from tests.cluster.test_rollback import wait_for_version
from tests.log.harness import flip_byte
from tests.polling import wait_until
from tests.support.credentials import LocalIssuer, fetch_credential

NAMES = ["viewer", "operator", "administrator", "ada"]


@pytest.fixture(scope="module")
def original(small_system, tmp_path_factory):
    """The viewer is revoked between two backups. Then ada is added. The backup misses the operator's revocation."""
    directory = tmp_path_factory.mktemp("original")
    config_path, location = initialize_cluster(directory / "grid", small_system, LAYOUT), directory / "backup"
    with pytest.MonkeyPatch.context() as patch, Supervisor(config_path) as supervisor:
        patch.setenv("GRIDTWIN_KEY_DIRECTORY", str(directory / "keys"))
        supervisor.wait_until_ready()
        asyncio.run(wait_for_version(supervisor, 1))
        assert "backup.key. Keep a copy" in run_command("backup", config_path, location)
        run_command("credentials", "revoke", config_path, "viewer")
        run_command("backup", config_path, location, "--verify")
        credentials = {name: fetch_credential(config_path, name if name != "ada" else "viewer", name) for name in NAMES}
        location.rename(directory / "unmounted")
        assert "was not copied to" in run_command("credentials", "revoke", config_path, "operator")
        (directory / "unmounted").rename(location)
    key_path = next(directory.glob("keys/*/backup.key"))
    return SimpleNamespace(directory=directory, location=location, credentials=credentials, key_path=key_path)


def restore(original, directory, location=None, **options):
    restore_cluster(Backup(str(location or original.location), None), directory, RestoreOptions(**options), print)


def fetch_status(config):
    return asyncio.run(fetch_statuses(config)), asyncio.run(fetch_publication_status(config))


def list_valid_names(original, directory):
    verifier, names = Security.from_config(load_config(directory)).credentials, []
    for credential in original.credentials.values():
        try:
            names.append(verifier.authenticate(credential).name)
        except (AuthenticationError, UnavailableError):
            continue
    return names


def test_a_revocation_under_a_new_authority_outlasts_another_restore(original, tmp_path, monkeypatch):
    """A610."""
    monkeypatch.setenv("GRIDTWIN_KEY_DIRECTORY", str(shutil.copytree(original.directory / "keys", tmp_path / "keys")))
    restore(original, tmp_path / "first", has_new_authority=True)
    security = Security.from_config(load_config(tmp_path / "first"))
    LocalIssuer(security).revoke_credentials("ada")
    copy_to_key_directories(security.credentials.signed, security.credentials.ca_certificate, print)
    restore(original, tmp_path / "second", has_new_authority=True)
    run_command("credentials", "confirm", tmp_path / "second")
    assert list_valid_names(original, tmp_path / "second") == ["administrator"]


def test_a_backup_holds_no_key_or_credential_in_clear(original):
    secrets = [
        b"PRIVATE KEY",
        original.key_path.read_bytes().split()[-1],
        *map(str.encode, original.credentials.values()),
    ]
    for path in original.location.rglob("*"):
        assert path.is_dir() or not any(secret in path.read_bytes() for secret in secrets), path


@pytest.mark.parametrize("snapshot_number", [None, 1])
def test_the_administrators_machine_restores_every_change(original, tmp_path, monkeypatch, snapshot_number):
    monkeypatch.setenv("GRIDTWIN_KEY_DIRECTORY", str(original.directory / "keys"))
    restore(original, tmp_path, snapshot_number=snapshot_number)
    assert list_valid_names(original, tmp_path) == ["administrator", "ada"]
    assert load_profile(tmp_path / "clients/administrator.toml").credential == original.credentials["administrator"]
    restored = Security.from_config(load_config(tmp_path))
    for directory, is_revoked in (original.directory / "grid", True), (tmp_path, False):
        certificates = map(read_certificate, directory.glob("secrets/hosts/*"))
        assert set(map(restored.is_certificate_revoked, certificates)) == {is_revoked}


def test_another_machine_accepts_no_credential_until_it_is_confirmed(original, tmp_path):
    assert "--key-file" in run_command("restore", original.location, tmp_path, expected_status=1)
    assert "credentials confirm" in run_command("restore", original.location, tmp_path, "--key-file", original.key_path)
    with Supervisor(tmp_path) as supervisor:
        supervisor.wait_until_ready()
        url = f"http://{supervisor.config.get_nodes('api')[0].public_address}/v1/time"
        assert {fetch_url(url, credential)[0] for credential in original.credentials.values()} == {503}
        assert "run `gridtwin credentials confirm`" in format_statuses(*fetch_status(supervisor.config))
        assert "are now those of 20" in run_command("credentials", "confirm", tmp_path, "--without", "operator")
        wait_until(lambda: fetch_url(url, original.credentials["ada"])[0] == 200)
        assert [fetch_url(url, credential)[0] for credential in original.credentials.values()] == [401, 401, 200, 200]


@pytest.mark.parametrize("source", ["grid", "grid/data", "grid/data/api-0"])
def test_a_surviving_directory_supplies_what_the_backup_has_missed(original, tmp_path, source):
    restore(original, tmp_path, key_paths=[original.key_path])
    run_command("credentials", "confirm", tmp_path, "--from", original.directory / source)
    assert list_valid_names(original, tmp_path) == ["administrator", "ada"]


def test_an_earlier_snapshot_gets_the_newest_intact_registry(original, tmp_path):
    location = shutil.copytree(original.location, tmp_path / "backup")
    flip_byte(max(location.glob("registries/*")), 30)
    for path in location.glob("snapshot*/00000002"):
        flip_byte(path, 30)
    restore(original, tmp_path / "grid", location, key_paths=[original.key_path], snapshot_number=1)
    run_command("credentials", "confirm", tmp_path / "grid")
    assert list_valid_names(original, tmp_path / "grid") == ["operator", "administrator"]


def test_the_shares_of_two_hosts_replace_the_key_and_one_does_not(original, tmp_path):
    export_host_directory(original.directory / "grid", "127.0.0.1", tmp_path / "host")
    authority = Authority(Security.from_config(load_config(original.directory / "grid")).paths)
    share_path, other_path, wrong_path = tmp_path / "host/secrets/backup.share", tmp_path / "b", tmp_path / "wrong"
    other_path.write_bytes(create_share(authority, "b"))
    wrong_path.write_bytes(b"gridtwin-backup-key-1 0 " + share_path.read_bytes().split()[-1])
    for key_paths, message in (
        ([share_path] * 2, "two hosts"),
        ([wrong_path], "does not decrypt"),
        ([tmp_path], "unreadable"),
    ):
        with pytest.raises(InvalidInputError, match=message):
            restore(original, tmp_path / "grid", key_paths=key_paths)
    assert not (tmp_path / "grid").exists()
    restore(original, tmp_path / "grid", key_paths=[other_path, share_path])
    assert (tmp_path / "grid/secrets/ca.key").read_bytes() == (original.directory / "grid/secrets/ca.key").read_bytes()


def test_without_any_key_a_new_authority_restores_the_data_and_the_credentials(original, tmp_path):
    restore(original, tmp_path, has_new_authority=True)
    run_command("credentials", "confirm", tmp_path, "--without", "operator")
    assert (tmp_path / "secrets/ca.pem").read_bytes() != (original.directory / "grid/secrets/ca.pem").read_bytes()
    with Supervisor(tmp_path) as supervisor:
        supervisor.wait_until_ready()
        url = f"http://{supervisor.config.get_nodes('api')[0].public_address}/v1/state?version=1"
        wait_until(lambda: fetch_url(url, original.credentials["ada"])[0] == 200)
