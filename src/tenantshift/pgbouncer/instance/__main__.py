"""The supervisor process of one PgBouncer."""

import asyncio
import os
import shutil
from pathlib import Path

from tenantshift.concurrency.retry import retry_transient_errors
from tenantshift.pgbouncer.console import Console
from tenantshift.pgbouncer.files import DATABASES_FILE_NAME, USERS_FILE_NAME, ConfigurationFiles
from tenantshift.pgbouncer.settings import PoolerSettings
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.postgres import POOLER_ADMIN_ROLE
from tenantshift.runtime.child_process import open_service_directory, write_service_file
from tenantshift.runtime.http_endpoints import serve_process_http
from tenantshift.runtime.process import ProcessContext, run_process
from tenantshift.runtime.tls import CERTIFICATE_FILE_NAME, KEY_FILE_NAME

MAIN_FILE_NAME = "pgbouncer.ini"

_PARAMETERS = {
    "pool_mode": "transaction",
    "auth_type": "scram-sha-256",
    "auth_file": USERS_FILE_NAME,
    "admin_users": POOLER_ADMIN_ROLE,
    "max_client_conn": "10000",
    "server_idle_timeout": "60",
    # With the default, a pool that has tried a fenced source stalls for 15 s after the move.
    "server_login_retry": "0.2",
    # In any other mode, PgBouncer before 1.24 closes every server connection at each RELOAD.
    "server_tls_sslmode": "disable",
    "ignore_startup_parameters": "extra_float_digits",
    "unix_socket_dir": "",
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


def _format_main_file(settings: PoolerSettings, context: ProcessContext) -> str:
    host, port = context.get_listen_address(settings.sql_address)
    parameters = {
        **_PARAMETERS,
        "listen_addr": host,
        "listen_port": port,
        **(_TLS_PARAMETERS if settings.tls_directory else {}),
        **settings.parameters,
    }
    lines = "".join(f"{name} = {value}\n" for name, value in parameters.items())
    return f"[pgbouncer]\n{lines}%include {DATABASES_FILE_NAME}\n"


async def _serve_when_ready(settings: PoolerSettings, context: ProcessContext) -> None:
    console = Console(settings.sql_address, lambda: context.get_credentials().passwords)
    await retry_transient_errors(lambda: console.run_command("SHOW VERSION"))
    async with serve_process_http(context):
        await asyncio.Event().wait()


async def serve_pooler(settings: PoolerSettings, context: ProcessContext) -> None:
    program = shutil.which("pgbouncer", path=os.pathsep.join([*os.get_exec_path(), "/usr/sbin"]))
    if program is None:
        raise RefusedError("PgBouncer is not installed: run scripts/install-postgres.sh")
    with open_service_directory(settings.data_directory) as directory:
        if settings.tls_directory:
            directory.copy_tls_files(Path(settings.tls_directory))
        ConfigurationFiles(directory.path).create_files(context.get_credentials().passwords)
        write_service_file(directory.path / MAIN_FILE_NAME, _format_main_file(settings, context))
        health = asyncio.create_task(_serve_when_ready(settings, context))
        try:
            await directory.run_child([program, MAIN_FILE_NAME])
        finally:
            health.cancel()


if __name__ == "__main__":
    run_process(PoolerSettings, serve_pooler)
