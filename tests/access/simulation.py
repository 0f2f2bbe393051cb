"""The real registry, followers, commands and backups of a small cluster, on a network and a store in memory."""

import random
import shutil
from types import SimpleNamespace

from msgspec.structs import replace

from gridtwin.backup import secret_files
from gridtwin.backup.snapshots import Backup, Snapshot
from gridtwin.cli import registry_changes
from gridtwin.cli.connections import Connections
from gridtwin.cluster import credential_follower
from gridtwin.cluster.confirmation import confirm_registry, read_candidates, select_registry
from gridtwin.cluster.credential_follower import CredentialFollower
from gridtwin.cluster.key_directory import KeyDirectory
from gridtwin.errors import AuthenticationError, UnavailableError
from gridtwin.log.head.checked_store import CheckedStore
from gridtwin.metadata.memory import MemoryStore
from gridtwin.runtime.config import NodeConfig
from gridtwin.runtime.secret_paths import SecretPaths
from gridtwin.runtime.security import Security
from tests.support.credentials import create_config

NODES = [NodeConfig(f"node-{index}", "log" if index else "api", 7000 + 4 * index) for index in range(3)]
UNRELIABLE_NAME = NODES[0].name
"""The only node that can miss a change. Two that have missed one can mislead a third, and the command says so."""
NAMES = "ada", "bob"


class Link:
    """One process's path to the store and to the nodes."""

    def __init__(self, world, name):
        self._world, self._name = world, name

    def _get_store(self):
        if self._name in self._world.isolated_names or not self._world.is_store_up:
            raise UnavailableError("the store is unreachable")
        return self._world.store

    async def get(self, key):
        return await self._get_store().get(key)

    async def list_prefix(self, prefix):
        return await self._get_store().list_prefix(prefix)

    async def compare_and_swap(self, *arguments):
        return await self._get_store().compare_and_swap(*arguments)

    def get_client(self, address):
        name = next(node.name for node in NODES if node.rpc_address == address)

        async def call(request, *_):
            is_partitioned = self._world.is_partitioned and self._name != "command"
            if {name, self._name} & self._world.isolated_names or is_partitioned or name not in self._world.nodes:
                raise UnavailableError("the node is unreachable")
            reply = self._world.nodes[name].handlers[type(request)](request)
            return await reply if hasattr(reply, "__await__") else reply

        return SimpleNamespace(call=call)


class CheckedLink(CheckedStore):
    def __init__(self, world, link):
        self._world, self.unchecked, self.polled = world, link, link

    async def get(self, key):
        if self._world.is_store_lost:
            raise UnavailableError("the store is lost")
        return await self.unchecked.get(key)

    async def compare_and_swap(self, *arguments):
        return await self.unchecked.compare_and_swap(*arguments)


class World:
    def __init__(self, directory, seed, monkeypatch):
        self.random, self.directory, self.warnings, self.steps = random.Random(seed), directory, [], []
        monkeypatch.setenv("GRIDTWIN_KEY_DIRECTORY", str(directory / "keys"))
        monkeypatch.setattr(registry_changes, "report_warning", self.warnings.append)
        monkeypatch.setattr(credential_follower, "random", random.Random(seed))
        self.config = create_config(directory / "0/secrets", NODES, incarnation_id="0")
        self.valid = {}
        """By name."""
        self.withdrawn = {}
        """By credential, the nodes that the command has named, and that have not caught up."""
        self.uncopied = set()
        """Withdrawn since the backup location was last written."""
        self.backup_files, self.is_confirmed = None, True

    async def start_incarnation(self):
        self.store, self.nodes, self.isolated_names = MemoryStore(), {}, set()
        self.is_store_up, self.is_store_lost, self.is_partitioned = True, False, False
        self.store_images = [{}]
        self.root = SecretPaths.from_config(self.config).directory.parent
        await self.export_hosts()
        for node in NODES:
            await self.restart_node(node)

    async def export_hosts(self):
        ignore = shutil.ignore_patterns("ca.key")
        shutil.copytree(self.root / "secrets", self.root / "export", ignore=ignore, dirs_exist_ok=True)

    def _connect(self, name):
        link = Link(self, name)
        return CheckedLink(self, link), SimpleNamespace(get=link.get_client)

    def _connect_command(self):
        return Connections(self.config, *self._connect("command"), Security.from_config(self.config))

    async def restart_node(self, node=None):
        node, handlers = node or self.random.choice(NODES), {}
        config = replace(self.config, secrets_directory=str(self.root / "export"))
        (directory := self.root / node.name).mkdir(exist_ok=True)
        metadata, peers = self._connect(node.name)
        context = SimpleNamespace(
            config=config,
            node=node,
            data_directory=directory,
            security=Security.for_node(config, node),
            metadata=metadata,
            peers=peers,
            server=SimpleNamespace(register=handlers.__setitem__),
            add_status=lambda *_: None,
        )
        follower = CredentialFollower(context)
        self.nodes[node.name] = SimpleNamespace(handlers=handlers, follower=follower, security=context.security)
        await follower.ask_peers()

    async def lose_disk(self):
        shutil.rmtree(self.root / (node := self.random.choice(NODES)).name)
        for names in self.withdrawn.values():
            names.discard(node.name)
        await self.restart_node(node)
        if self.random.random() < 0.5:
            await self.poll_store(node.name)

    async def poll_store(self, name=None):
        await self.nodes[name := name or self.random.choice(NODES).name].follower.poll()
        if self.is_store_up and not self.is_store_lost and name not in self.isolated_names:
            for names in self.withdrawn.values():
                names.discard(name)

    async def change_network(self):
        self.isolated_names = {NODES[1].name} if self.isolated_names == {UNRELIABLE_NAME} else {UNRELIABLE_NAME}
        if self.random.random() < 0.25:
            self.isolated_names = set()
        self.is_store_up, self.is_partitioned = self.random.random() < 0.8, self.random.random() < 0.3

    async def lose_or_restore_store(self):
        if not self.is_store_lost:
            self.store, self.is_store_lost = MemoryStore(), True
            for key, entry in self.random.choice(self.store_images).items():
                await self.store.compare_and_swap(key, 0, entry.value)
        elif self.is_store_up:
            await registry_changes.create_editor(self._connect_command()).write_store()
            self.is_store_lost = False

    def _has_store(self):
        return self.is_store_up and not self.is_store_lost

    async def change_credential(self):
        if not self._has_store() or not self.is_confirmed or not self.isolated_names <= {UNRELIABLE_NAME}:
            return
        name, is_revocation, issued = self.random.choice(NAMES), self.random.random() < 0.4, []

        def change(registry):
            issued[:] = [] if is_revocation else [registry.create_credential("viewer", name)]
            return registry.revoke_subjects(f"person/{name}").add_credentials(issued)

        self.store_images.append(await self.store.list_prefix("credentials/"))
        location, is_mounted = self.directory / "backup", self.random.random() < 0.6
        if location.exists() and not is_mounted:
            location.rename(self.directory / "unmounted")
        self.warnings.clear()
        async with registry_changes.change_registry(self._connect_command(), change) as signed:
            pass
        if (self.directory / "unmounted").exists():
            (self.directory / "unmounted").rename(location)
        named = {node.name for node in NODES if any(node.name in warning for warning in self.warnings)}
        assert named == self.isolated_names
        if (earlier := self.valid.pop(name, None)) is not None:
            self.withdrawn[earlier] = named
            self.uncopied.add(earlier)
        if is_mounted and signed.registry.backup_target:
            self.uncopied.clear()
        self.valid |= dict.fromkeys([name], issued[0]) if issued else {}

    async def create_backup(self):
        if not self._has_store() or not self.is_confirmed:
            return
        backup = Backup(str(self.directory / "backup"), None)
        backup.objects.create_markers()
        editor = registry_changes.create_editor(self._connect_command())
        await secret_files.record_backup_target(backup, self.config, editor, self.warnings.append)
        self.backup_files = secret_files.copy_secret_files(backup, self.config, self.root / "clients")
        backup.write_snapshot(backup.find_last_number() + 1, Snapshot("", {}, []))
        shutil.copy(KeyDirectory(secret_files.read_ca_certificate(backup, self.backup_files)).key_path, self.directory)
        self.uncopied.clear()

    async def restore_backup(self):
        """Every disk of the cluster is lost, and in half of the cases the administrator's key directory too."""
        if self.backup_files is None:
            return
        if self.random.random() < 0.5:
            shutil.rmtree(self.directory / "keys", ignore_errors=True)
        incarnation_id, backup = str(len(self.steps)), Backup(str(self.directory / "backup"), None)
        root = self.directory / incarnation_id
        self.config = replace(self.config, secrets_directory=str(root / "secrets"), incarnation_id=incarnation_id)
        key = secret_files.find_backup_key(backup, self.backup_files, [self.directory / "backup.key"])
        secret_files.restore_secret_files(backup, self.backup_files, root, key)
        (root / "secrets/ca.pem").write_bytes(backup.read_file(self.backup_files["secrets/ca.pem"]))
        secret_files.restore_credentials(backup, self.config, [], self.warnings.append, is_new_authority=False)
        self.is_confirmed = (root / "secrets/credentials.registry").exists()
        for names in self.withdrawn.values():
            names.clear()
        await self.start_incarnation()
        self._update_valid_credentials()

    async def confirm_credentials(self):
        """The administrator accepts the loss of the changes that the backup location has missed, and of no other."""
        if self.is_confirmed:
            return
        confirm_registry(self.config, select_registry(read_candidates(SecretPaths.from_config(self.config)))[0])
        await registry_changes.create_editor(self._connect_command()).distribute_registry(NODES)
        for credential in self.uncopied:
            self.withdrawn.pop(credential, None)
        self.is_confirmed = True
        self._update_valid_credentials(self.uncopied)

    def _update_valid_credentials(self, revived=()):
        """A restore can lose the newest credentials, and `confirm` can make those of `revived` valid again."""
        if self.is_confirmed:
            verifier = Security.from_config(self.config).credentials
            accepted = (item for item in (*self.valid.values(), *revived) if self._is_accepted(verifier, item))
            self.valid = {verifier.authenticate(credential).name: credential for credential in accepted}

    def _is_accepted(self, verifier, credential):
        try:
            return bool(verifier.authenticate(credential))
        except (AuthenticationError, UnavailableError):
            return False

    def check_safety(self):
        for credential, lagging_names in self.withdrawn.items():
            for name, node in self.nodes.items():
                is_accepted = self._is_accepted(node.security.credentials, credential)
                assert name in lagging_names or not is_accepted, f"{name} accepts a withdrawn credential: {self.steps}"

    async def run_steps(self, step_count):
        """Half of the runs concentrate on the nodes' faults, and the others on restores."""
        node_weight, restore_weight = self.random.choice([(4, 0.2), (0.3, 3)])
        weights = {
            self.change_credential: 8,
            self.poll_store: node_weight,
            self.export_hosts: node_weight / 2,
            self.change_network: 2 * node_weight,
            self.lose_disk: 2 * node_weight,
            self.restart_node: node_weight / 2,
            self.lose_or_restore_store: node_weight / 2,
            self.create_backup: restore_weight,
            self.restore_backup: restore_weight,
            self.confirm_credentials: 3,
        }
        await self.start_incarnation()
        for step in self.random.choices(list(weights), list(weights.values()), k=step_count):
            self.steps.append(step.__name__)
            await step()
            self.check_safety()
        await self._check_recovery()

    async def _check_recovery(self):
        self.isolated_names, self.is_store_up, self.is_partitioned = set(), True, False
        await self.confirm_credentials()
        if self.is_store_lost:
            await self.lose_or_restore_store()
        for node in NODES * 2:
            await self.poll_store(node.name)
        self.check_safety()
        for node in self.nodes.values():
            is_accepted = all(self._is_accepted(node.security.credentials, item) for item in self.valid.values())
            assert is_accepted, f"a node refuses a valid credential: {self.steps}"
