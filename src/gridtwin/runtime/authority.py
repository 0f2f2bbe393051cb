"""The cluster's authority: its certificate, which everyone has, and its key, which only the administrator has."""

import datetime
import ipaddress
import secrets
from collections.abc import Iterable
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from gridtwin.errors import InvalidInputError
from gridtwin.files import write_file_atomically
from gridtwin.runtime.secret_paths import SecretPaths

VALIDITY = datetime.timedelta(days=3650)
BACKDATING = datetime.timedelta(days=2)
"""A machine whose clock is behind must still accept a new certificate."""


def read_certificate(path: Path) -> x509.Certificate:
    try:
        return x509.load_pem_x509_certificate(path.read_bytes())
    except (OSError, ValueError) as error:
        raise InvalidInputError(f"{path} is not a readable PEM certificate: {error}") from error


def read_private_key(path: Path) -> ec.EllipticCurvePrivateKey:
    try:
        key = serialization.load_pem_private_key(path.read_bytes(), None)
    except (OSError, ValueError, TypeError) as error:
        raise InvalidInputError(f"{path} has no readable PEM private key: {error}") from error
    if not isinstance(key, ec.EllipticCurvePrivateKey):
        raise InvalidInputError(f"{path} has a key of type {type(key).__name__}; expected an elliptic curve key")
    return key


def create_signature(key: ec.EllipticCurvePrivateKey, message: bytes) -> bytes:
    return key.sign(message, ec.ECDSA(hashes.SHA256()))


def has_valid_signature(certificate: x509.Certificate, message: bytes, signature: bytes) -> bool:
    key = certificate.public_key()
    if not isinstance(key, ec.EllipticCurvePublicKey):
        return False
    try:
        key.verify(signature, message, ec.ECDSA(hashes.SHA256()))
    except InvalidSignature:
        return False
    return True


def parse_alternative_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


class Authority:
    def __init__(self, paths: SecretPaths) -> None:
        if not paths.ca_key.exists():
            raise InvalidInputError(
                f"{paths.ca_key} is missing; run this with the administrator's directory, not a host's"
            )
        self.key, self.certificate = read_private_key(paths.ca_key), read_certificate(paths.ca_certificate)
        if self.key.public_key() != self.certificate.public_key():
            raise InvalidInputError(f"{paths.ca_key} is not the key of {paths.ca_certificate}")

    def issue_certificate(self, subject: x509.Name, hosts: Iterable[str]) -> tuple[int, bytes]:
        """Return the serial number, and the certificate with its new private key as PEM."""
        key = ec.generate_private_key(ec.SECP256R1())
        usage = x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH])
        certificate = (
            _create_builder(subject, self.certificate.subject, key)
            .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
            .add_extension(x509.SubjectAlternativeName(map(parse_alternative_name, sorted(hosts))), critical=False)
            .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(self.key.public_key()), critical=False)
            .add_extension(usage, critical=False)
            .sign(self.key, hashes.SHA256())
        )
        return certificate.serial_number, certificate.public_bytes(serialization.Encoding.PEM) + _encode_key(key)

    def create_revocation_list(self, serials: Iterable[int]) -> bytes:
        """Return an X.509 CRL in DER."""
        start = datetime.datetime.now(datetime.UTC) - BACKDATING
        builder = x509.CertificateRevocationListBuilder(self.certificate.subject, start, start + VALIDITY)
        for serial in serials:
            builder = builder.add_revoked_certificate(x509.RevokedCertificateBuilder(serial, start).build())
        return builder.sign(self.key, hashes.SHA256()).public_bytes(serialization.Encoding.DER)


def create_authority(paths: SecretPaths) -> Authority:
    key = ec.generate_private_key(ec.SECP256R1())
    name = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, f"gridtwin authority {secrets.token_hex(4)}")])
    usage = x509.KeyUsage(
        digital_signature=False,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=True,
        crl_sign=True,
        encipher_only=False,
        decipher_only=False,
    )
    certificate = (
        _create_builder(name, name, key)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(usage, critical=True)
        .sign(key, hashes.SHA256())
    )
    paths.directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    write_file_atomically(paths.ca_key, _encode_key(key))
    write_file_atomically(paths.ca_certificate, certificate.public_bytes(serialization.Encoding.PEM))
    return Authority(paths)


def _create_builder(subject: x509.Name, issuer: x509.Name, key: ec.EllipticCurvePrivateKey) -> x509.CertificateBuilder:
    now = datetime.datetime.now(datetime.UTC)
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(issuer)
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - BACKDATING)
        .not_valid_after(now + VALIDITY)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
    )


def _encode_key(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
