"""The gateway's TLS configuration toward clients and servers. The files are read at its start."""

import ssl
from pathlib import Path

from tenantshift.gateway.interface import ALPN_PROTOCOL, TlsContexts
from tenantshift.gateway.settings import GatewaySettings
from tenantshift.protocol.errors import InvalidRequestError
from tenantshift.runtime.tls import CA_FILE_NAME, CERTIFICATE_FILE_NAME, KEY_FILE_NAME


def _resolve_path(settings: GatewaySettings, name: str) -> str:
    return str(Path(settings.tls_directory or "", name))


def build_libpq_parameters(settings: GatewaySettings) -> dict[str, str]:
    """Return the settings toward servers, by the names that libpq has for them."""
    tls = settings.tls
    mode = tls.server_tls_sslmode or ("require" if settings.tls_directory else "prefer")
    names = {"sslcert": tls.server_tls_cert_file, "sslkey": tls.server_tls_key_file}
    if mode.startswith("verify"):
        names["sslrootcert"] = tls.server_tls_ca_file or CA_FILE_NAME
    paths = {key: _resolve_path(settings, name) for key, name in names.items() if name}
    return {"sslmode": mode, **paths}


def _create_context_for_servers(parameters: dict[str, str]) -> ssl.SSLContext | None:
    if parameters["sslmode"] == "disable":
        return None
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = parameters["sslmode"] == "verify-full"
    if "sslrootcert" in parameters:
        context.load_verify_locations(parameters["sslrootcert"])
    else:
        context.verify_mode = ssl.CERT_NONE
    if "sslcert" in parameters:
        context.load_cert_chain(parameters["sslcert"], parameters.get("sslkey"))
    return context


def _hash_certificate(path: str) -> bytes:
    """Return the first certificate's `tls-server-end-point` value, if its signature has one."""
    from cryptography import x509  # It is slow to import.
    from cryptography.exceptions import UnsupportedAlgorithm
    from cryptography.hazmat.primitives import hashes

    certificate = x509.load_pem_x509_certificates(Path(path).read_bytes())[0]
    try:
        algorithm = certificate.signature_hash_algorithm
    except UnsupportedAlgorithm:
        algorithm = None
    if isinstance(algorithm, hashes.MD5 | hashes.SHA1):
        algorithm = hashes.SHA256()
    return certificate.fingerprint(algorithm) if algorithm else b""


def _create_context_for_clients(settings: GatewaySettings) -> tuple[ssl.SSLContext | None, bytes]:
    """Return the context and the hash of its certificate."""
    certificate, key = settings.tls.client_tls_cert_file, settings.tls.client_tls_key_file
    if certificate is None:
        if settings.tls_directory is None:
            return None, b""
        certificate, key = CERTIFICATE_FILE_NAME, KEY_FILE_NAME
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.load_cert_chain(
        _resolve_path(settings, certificate), _resolve_path(settings, key or certificate)
    )
    context.num_tickets = 0  # PostgreSQL clients resume no session.
    context.set_alpn_protocols([ALPN_PROTOCOL])
    return context, _hash_certificate(_resolve_path(settings, certificate))


def create_tls_contexts(settings: GatewaySettings) -> TlsContexts:
    parameters = build_libpq_parameters(settings)
    try:
        for_clients, certificate_hash = _create_context_for_clients(settings)
        return TlsContexts(
            for_clients,
            _create_context_for_servers(parameters),
            is_required_for_servers=parameters["sslmode"] not in ("disable", "prefer"),
            certificate_hash=certificate_hash,
        )
    except (OSError, ValueError) as error:
        raise InvalidRequestError(f"cannot load a file of {settings.tls}: {error}") from None
