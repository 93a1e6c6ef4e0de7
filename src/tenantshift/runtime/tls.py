"""TLS contexts from a directory with `ca.pem`, `cert.pem` and `key.pem`."""

import ssl
from pathlib import Path

CA_FILE_NAME = "ca.pem"
CERTIFICATE_FILE_NAME = "cert.pem"
KEY_FILE_NAME = "key.pem"


def create_server_context(directory: Path) -> ssl.SSLContext:
    """Clients authenticate with tokens, so no client certificate is requested."""
    context = _create_context(directory, ssl.Purpose.CLIENT_AUTH)
    context.num_tickets = 0  # No client of the fleet resumes a session.
    return context


def create_client_context(directory: Path) -> ssl.SSLContext:
    """Trusts only the fleet's authority. Presents the host's certificate, which etcd requires."""
    return _create_context(directory, ssl.Purpose.SERVER_AUTH)


def _create_context(directory: Path, purpose: ssl.Purpose) -> ssl.SSLContext:
    context = ssl.create_default_context(purpose, cafile=directory / CA_FILE_NAME)
    context.load_cert_chain(directory / CERTIFICATE_FILE_NAME, directory / KEY_FILE_NAME)
    return context
