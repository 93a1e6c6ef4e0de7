"""The main configuration file of a PgBouncer."""

from collections.abc import Mapping
from pathlib import Path

from tenantshift.pgbouncer.instance.console import format_socket_directory
from tenantshift.pgbouncer.instance.files import DATABASES_FILE_NAME, HBA_FILE_NAME, USERS_FILE_NAME
from tenantshift.pgbouncer.instance.settings import PoolerSettings
from tenantshift.protocol.postgres import POOLER_ADMIN_ROLE
from tenantshift.runtime.tls import CERTIFICATE_FILE_NAME, KEY_FILE_NAME

_PARAMETERS = {
    "pool_mode": "transaction",
    "auth_type": "hba",
    "auth_hba_file": HBA_FILE_NAME,
    "auth_file": USERS_FILE_NAME,
    "admin_users": POOLER_ADMIN_ROLE,
    "max_client_conn": "10000",
    # After a failed or interrupted login, a pool disconnects clients until it has tried again.
    "server_login_retry": "0.05",
    "server_tls_sslmode": "prefer",
    "server_fast_close": "1",  # A route change ends the idle clients of session pooling.
    # Queries that wait for a lost primary can occupy the whole pool.
    "reserve_pool_size": "5",
    "tcp_keepidle": "5",
    "tcp_keepintvl": "2",
    # Keepalives do not cover unacknowledged data. This also ends a peer that stops reading.
    "tcp_user_timeout": "30000",
    "ignore_startup_parameters": "extra_float_digits",
    "log_connections": "0",
    "log_disconnections": "0",
    "log_stats": "0",
}
_TLS_PARAMETERS = {
    "client_tls_sslmode": "require",
    "client_tls_cert_file": CERTIFICATE_FILE_NAME,
    "client_tls_key_file": KEY_FILE_NAME,
    "server_tls_sslmode": "require",
}
_SERVER_TLS_FILES = {
    "server_tls_ca_file": "sslrootcert",
    "server_tls_cert_file": "sslcert",
    "server_tls_key_file": "sslkey",
}
UNLOADABLE_TLS_PARAMETERS = {"client_tls_sslmode": "require", "client_tls_key_file": ""}
"""With these, a RELOAD logs an error and keeps the TLS settings that PgBouncer started with."""


def build_parameters(settings: PoolerSettings, host: str, port: int) -> dict[str, str]:
    return {
        **_PARAMETERS,
        "listen_addr": host,
        "listen_port": str(port),
        **(_TLS_PARAMETERS if settings.tls_directory else {}),
        **settings.parameters,
        "unix_socket_dir": format_socket_directory(settings.sql_address),
    }


def format_main_file(parameters: Mapping[str, str]) -> str:
    lines = "".join(f"{name} = {value}\n" for name, value in parameters.items())
    return f"[pgbouncer]\n{lines}%include {DATABASES_FILE_NAME}\n"


def build_server_parameters(parameters: Mapping[str, str], directory: Path) -> dict[str, str]:
    """Return the libpq parameters that match PgBouncer's TLS settings toward servers."""
    paths = {
        libpq_name: str(directory / parameters[name])
        for name, libpq_name in _SERVER_TLS_FILES.items()
        if parameters.get(name)
    }
    return {"sslmode": parameters["server_tls_sslmode"], **paths}
