"""The other centre of a pair, as a cluster's registry describes it, and the token by which it knows our API nodes."""

import functools

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes

from gridtwin.runtime.authority import has_valid_signature
from gridtwin.runtime.config import NodeConfig, TlsMode
from gridtwin.runtime.credentials import decode_base64
from gridtwin.runtime.profile import PartnerProfile

PARTNER_TOKEN_PREFIX = "gc1"
"""A token is `gc1.<base64 certificate>.<base64 signature>`, and is valid for as long as the certificate is."""


class Partner(msgspec.Struct, frozen=True):
    own_name: str
    name: str
    ca_certificate: str
    """PEM text. Each centre has its own authority."""
    tls: TlsMode
    nodes: tuple[NodeConfig, ...]
    incarnation_id: str | None = None
    nodes_revision: int = 0
    signed_us: int = 0
    """These three identify the configuration and registry from which `nodes` stem."""

    @property
    def authority(self) -> x509.Certificate:
        return _parse_certificate(self.ca_certificate)

    def create_profile(self, shard: int | None = None) -> PartnerProfile:
        """For a person or, with its `shard` here, a gateway. A log node of another shard redirects that."""
        nodes = [node for node in self.nodes if node.role == "api"]
        if shard is not None:
            logs = [node for node in self.nodes if node.role == "log"]
            nodes = [node for node in logs if node.shard == shard] or logs[:3]
        return PartnerProfile(self.name, tuple(node.public_address for node in nodes), self.ca_certificate, self.tls)


def format_token_message(audience: x509.Certificate) -> bytes:
    """Return what a node signs for the centre with the authority `audience`."""
    return b"gridtwin partner token\n" + audience.fingerprint(hashes.SHA256())


@functools.lru_cache(64)
def verify_token(token: str, issuer: x509.Certificate, audience: x509.Certificate) -> x509.Certificate | None:
    """Return the certificate of the token's sender, or None unless `issuer` has issued it."""
    try:
        prefix, encoded, signature = token.split(".")
        certificate = x509.load_der_x509_certificate(decode_base64(encoded))
        certificate.verify_directly_issued_by(issuer)
        is_signed = has_valid_signature(certificate, format_token_message(audience), decode_base64(signature))
    except (ValueError, TypeError, InvalidSignature, UnsupportedAlgorithm, x509.InvalidVersion):
        return None
    return certificate if is_signed and prefix == PARTNER_TOKEN_PREFIX else None


@functools.lru_cache(4)
def _parse_certificate(text: str) -> x509.Certificate:
    return x509.load_pem_x509_certificate(text.encode())
