"""This machine's copies of the registries that the centres of a pair have signed.

A centre has its partner's changes only on its nodes, so a restore or a reset of it reads them here.
"""

from collections.abc import Callable, Sequence

from cryptography import x509
from msgspec.structs import replace

from gridtwin.cluster.key_directory import KeyDirectory
from gridtwin.runtime.registry import Registry, SignedRegistry


def save_for_partner(signed: SignedRegistry, ca_certificate: x509.Certificate) -> None:
    (directory := _get_directory(ca_certificate)).path.mkdir(mode=0o700, parents=True, exist_ok=True)
    directory.save_registry(signed)


def merge_partner_changes(registries: Sequence[Registry], report: Callable[[str], None]) -> tuple[list[Registry], bool]:
    """Return the candidates for `select_registry`, and whether every copy is intact.

    Only the paired incarnation's changes are merged. Another one can be a trial, so the copies are appended as
    candidates of other incarnations, which can withdraw credentials but add none.
    """
    merged, others, is_complete = list(registries), list[Registry](), True
    for authority in {item.partner.authority for item in registries if item.partner}:
        copies, is_intact = _get_directory(authority).read_registries(report)
        is_complete &= is_intact
        for other in (signed.registry for signed in copies):
            merged = [item.merge_partner(other) if _is_paired(item, other, authority) else item for item in merged]
            others.append(replace(other, revoked_serials=frozenset()))
    return merged + others, is_complete


def _is_paired(own: Registry, other: Registry, authority: x509.Certificate) -> bool:
    partner = own.partner
    return partner is not None and (partner.authority, partner.incarnation_id) == (authority, other.incarnation_id)


def _get_directory(ca_certificate: x509.Certificate) -> KeyDirectory:
    own = KeyDirectory(ca_certificate)
    return KeyDirectory(ca_certificate, own.path.with_name(f"paired-{own.path.name}"))
