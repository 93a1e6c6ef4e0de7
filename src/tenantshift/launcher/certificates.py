"""The fleet's private certificate authority."""

import ipaddress
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from tenantshift.launcher.ports import LOOPBACK_ADDRESS
from tenantshift.launcher.state import write_private_file
from tenantshift.protocol.errors import InvalidRequestError
from tenantshift.runtime.tls import CA_FILE_NAME, CERTIFICATE_FILE_NAME, KEY_FILE_NAME

CA_KEY_FILE_NAME = "ca-key.pem"
AUTHORITY_LIFETIME = timedelta(days=20 * 365)
HOST_LIFETIME = timedelta(days=825)
CLOCK_SKEW_ALLOWANCE = timedelta(days=30)

_AUTHORITY_NAME = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, "tenantshift authority")])
_HOST_NAME = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, "tenantshift host")])
_AUTHORITY_KEY_USAGE = x509.KeyUsage(
    digital_signature=True,
    key_cert_sign=True,
    crl_sign=True,
    content_commitment=False,
    key_encipherment=False,
    data_encipherment=False,
    key_agreement=False,
    encipher_only=False,
    decipher_only=False,
)


class CertificateAuthority:
    def __init__(self, directory: Path) -> None:
        """Load the authority from `directory`, creating it on first use."""
        if not (directory / CA_FILE_NAME).exists():
            _create_authority(directory)
        self._certificate_pem = (directory / CA_FILE_NAME).read_bytes()
        key = serialization.load_pem_private_key((directory / CA_KEY_FILE_NAME).read_bytes(), None)
        if not isinstance(key, ec.EllipticCurvePrivateKey):
            raise InvalidRequestError(f"{directory / CA_KEY_FILE_NAME} is not an ECDSA key")
        self._key = key

    def issue_certificate(self, addresses: Sequence[str], output_directory: Path) -> None:
        """Write a TLS directory for a server and client at `addresses` and on loopback."""
        key = ec.generate_private_key(ec.SECP256R1())
        names = map(_build_general_name, dict.fromkeys([*addresses, LOOPBACK_ADDRESS, "localhost"]))
        usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
        issuer_key = x509.AuthorityKeyIdentifier.from_issuer_public_key(self._key.public_key())
        certificate = (
            _create_builder(_HOST_NAME, key, HOST_LIFETIME)
            .add_extension(x509.SubjectAlternativeName(names), critical=False)
            .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
            .add_extension(issuer_key, critical=False)
            .sign(self._key, hashes.SHA256())
        )
        _write_key(output_directory / KEY_FILE_NAME, key)
        _write_certificate(output_directory / CERTIFICATE_FILE_NAME, certificate)
        write_private_file(output_directory / CA_FILE_NAME, self._certificate_pem)


def has_certificate_for(address: str, directory: Path) -> bool:
    """Return whether the TLS directory has a certificate that is valid at `address`."""
    path = directory / CERTIFICATE_FILE_NAME
    if not path.exists():
        return False
    extensions = x509.load_pem_x509_certificate(path.read_bytes()).extensions
    names = extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    return address.lower() in {str(name.value).lower() for name in names}


def _create_authority(directory: Path) -> None:
    key = ec.generate_private_key(ec.SECP256R1())
    certificate = (
        _create_builder(_AUTHORITY_NAME, key, AUTHORITY_LIFETIME)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(_AUTHORITY_KEY_USAGE, critical=True)
        .sign(key, hashes.SHA256())
    )
    _write_key(directory / CA_KEY_FILE_NAME, key)
    _write_certificate(directory / CA_FILE_NAME, certificate)


def _create_builder(
    subject: x509.Name, key: ec.EllipticCurvePrivateKey, lifetime: timedelta
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(_AUTHORITY_NAME)
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - CLOCK_SKEW_ALLOWANCE)
        .not_valid_after(now + lifetime)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
    )


def _build_general_name(address: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(address))
    except ValueError:
        return x509.DNSName(address)


def _write_key(path: Path, key: ec.EllipticCurvePrivateKey) -> None:
    encoded = key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    write_private_file(path, encoded)


def _write_certificate(path: Path, certificate: x509.Certificate) -> None:
    write_private_file(path, certificate.public_bytes(serialization.Encoding.PEM))
