"""Makes the credentials of an earlier incarnation valid in a new one. Only the administrator's key can do that."""

from collections.abc import Sequence
from pathlib import Path

import msgspec
from msgspec.structs import replace

from gridtwin.cluster.partner_registries import merge_partner_changes
from gridtwin.errors import InvalidInputError
from gridtwin.files import write_file_atomically
from gridtwin.model.catalog import PointCatalog
from gridtwin.model.storage import load_system
from gridtwin.runtime.authority import Authority
from gridtwin.runtime.certificates import RETIRED_HOST, certify_nodes, read_issued_serials, retire_certificates
from gridtwin.runtime.cluster_key import delete_cluster_keys, read_cluster_keys
from gridtwin.runtime.config import ClusterConfig
from gridtwin.runtime.credential_records import CredentialRecord
from gridtwin.runtime.registry import Entry, Registry, SignedRegistry, State, read_registry, sign_registry
from gridtwin.runtime.secret_paths import REGISTRY_NAME, SecretPaths
from gridtwin.versions.models.store import RESTORED_DIRECTORY_NAME


def select_registry(candidates: Sequence[Registry]) -> tuple[Registry, list[Entry]]:
    """Return the newest of the first candidate's incarnation, and its credentials that another one has withdrawn.

    That other incarnation is a trial, or the cluster's successor, and nothing tells which.
    """
    newest = {item.incarnation_id: item for item in sorted(candidates, key=lambda item: item.order)}
    base = newest.pop(candidates[0].incarnation_id)
    valid = (entry for entries in base.entries.values() for entry in entries if entry.is_valid)
    withdrawn = [entry for entry in valid if any(other.has_withdrawn(entry) for other in newest.values())]
    digests = {entry.digest for entry in withdrawn}
    serials = (serial for other in newest.values() for serial in other.revoked_serials)
    return base.set_state(State.REVOKED, lambda entry: entry.digest in digests).revoke_serials(serials), withdrawn


def save_candidates(paths: SecretPaths, candidates: Sequence[Registry]) -> None:
    """They are unsigned, so no node accepts them."""
    write_file_atomically(paths.unconfirmed_registries, msgspec.msgpack.encode(candidates))


def read_candidates(paths: SecretPaths) -> list[Registry]:
    try:
        return msgspec.msgpack.decode(paths.unconfirmed_registries.read_bytes(), type=list[Registry])
    except FileNotFoundError:
        return []
    except msgspec.DecodeError as error:
        raise InvalidInputError(f"{paths.unconfirmed_registries} is damaged; restore the backup again") from error


def confirm_registry(config: ClusterConfig, registry: Registry) -> SignedRegistry:
    """Sign `registry` for the incarnation of `config`, and write it to the administrator's directory."""
    paths = SecretPaths.from_config(config)
    registry = replace(registry, incarnation_id=config.incarnation_id, backup_target=None, host_generations={})
    # The new incarnation has the nodes of its own file.
    registry = replace(registry, nodes=(), added_shards=(), nodes_revision=0)
    signed = sign_registry(registry.revoke_serials(read_issued_serials(paths).get(RETIRED_HOST, ())), Authority(paths))
    write_file_atomically(paths.registry, signed.data)
    paths.unconfirmed_registries.unlink(missing_ok=True)
    return signed


def convert_cluster_key(config: ClusterConfig, records: Sequence[CredentialRecord]) -> Registry | None:
    """Return the credentials of the directory's cluster key, if it has one, for the gateways of its stored models."""
    paths = SecretPaths.from_config(config)
    if (keys := read_cluster_keys(paths)) is None:
        return _read_converted_credentials(paths, records)
    model_paths = [Path(config.model_path), *Path(config.model_path, RESTORED_DIRECTORY_NAME).glob("*")]
    gateway_ids = {name for path in model_paths for name in PointCatalog(load_system(path)).newest_gateway_keys}
    return keys.convert_credentials(records, gateway_ids)


def _read_converted_credentials(paths: SecretPaths, records: Sequence[CredentialRecord]) -> Registry | None:
    """For a restore without the backup key. `records` can be of a later snapshot."""
    if not paths.converted_credentials.exists():
        return None
    registry = msgspec.msgpack.decode(paths.converted_credentials.read_bytes(), type=Registry)
    for record in records:
        entry = registry.get_valid_entry(subject := record.principal.subject)
        if entry is not None and entry.generation < record.principal.generation + record.is_revoked:
            registry = registry.revoke_subjects(subject)
    return registry


def carry_over_registry(config: ClusterConfig) -> None:
    """After `config` got a new incarnation in the same directory, whose registry has every change."""
    paths = SecretPaths.from_config(config)
    signed = read_registry(paths.registry, Authority(paths).certificate)
    retire_certificates(paths)
    certify_nodes(config, config.nodes)
    if signed is not None:
        registries, are_copies_intact = merge_partner_changes([signed.registry], lambda _: None)
        registry, withdrawn = select_registry(registries)
        if are_copies_intact and not withdrawn:
            confirm_registry(config, registry)
        else:
            save_candidates(paths, registries)
            paths.registry.unlink()
    elif (converted := convert_cluster_key(config, ())) is not None:  # Its revocations were on the erased disks.
        save_candidates(paths, [converted])
        delete_cluster_keys(paths)


def find_registries(directory: Path, paths: SecretPaths) -> list[Registry]:
    """Return those in `directory`: a cluster's, a host's, one with nodes' data, or one node's."""
    ca_certificate = Authority(paths).certificate
    found = [path for depth in range(3) for path in directory.glob("*/" * depth + REGISTRY_NAME)]
    if not found:
        raise InvalidInputError(f"directory={str(directory)!r} has no {REGISTRY_NAME}")
    return [signed.registry for path in found if (signed := read_registry(path, ca_certificate))]
