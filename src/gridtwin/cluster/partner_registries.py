"""This machine's copies of the registries that the centres of a pair have signed.

A centre has its partner's changes only on its nodes, so a restore or a reset of it reads them here.
"""

from collections.abc import Callable, Sequence

from cryptography import x509

from gridtwin.cluster.key_directory import KeyDirectory
from gridtwin.runtime.registry import Registry, SignedRegistry


def save_for_partner(signed: SignedRegistry, ca_certificate: x509.Certificate) -> None:
    (directory := _get_directory(ca_certificate)).path.mkdir(mode=0o700, parents=True, exist_ok=True)
    directory.save_registry(signed)


def merge_partner_changes(registries: Sequence[Registry], report: Callable[[str], None]) -> tuple[list[Registry], bool]:
    """Also return whether every copy is intact."""
    merged, is_complete = list(registries), True
    for authority in {item.partner.authority for item in registries if item.partner}:
        copies, is_intact = _get_directory(authority).read_registries(report)
        is_complete &= is_intact
        for other in sorted((signed.registry for signed in copies), key=lambda item: item.signed_us):
            merged = [
                item.merge_partner(other) if item.partner and item.partner.authority == authority else item
                for item in merged
            ]
    return merged, is_complete


def _get_directory(ca_certificate: x509.Certificate) -> KeyDirectory:
    own = KeyDirectory(ca_certificate)
    return KeyDirectory(ca_certificate, own.path.with_name(f"paired-{own.path.name}"))
