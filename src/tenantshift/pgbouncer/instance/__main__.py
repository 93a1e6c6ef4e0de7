"""The supervisor process of one PgBouncer."""

import asyncio
import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

from tenantshift.concurrency.retry import retry_transient_errors
from tenantshift.pgbouncer.console import Console
from tenantshift.pgbouncer.files import ConfigurationFiles
from tenantshift.pgbouncer.instance.configuration import (
    UNLOADABLE_TLS_PARAMETERS,
    build_parameters,
    format_main_file,
)
from tenantshift.pgbouncer.instance.settings import PoolerSettings
from tenantshift.protocol.errors import RefusedError
from tenantshift.runtime.child_process import open_service_directory, write_service_file
from tenantshift.runtime.http_endpoints import serve_process_http
from tenantshift.runtime.process import ProcessContext, run_process

MAIN_FILE_NAME = "pgbouncer.ini"
SIGQUIT_SHUTDOWN_VERSION = (1, 23)
"""From this version on, SIGTERM waits for every client to disconnect."""
TLS_COMPARISON_VERSION = (1, 24)
"""Earlier versions close all server connections whenever a RELOAD loads the TLS settings."""


def _find_program() -> tuple[str, tuple[int, int]]:
    """Return the path of PgBouncer, and its major and minor version."""
    program = shutil.which("pgbouncer", path=os.pathsep.join([*os.get_exec_path(), "/usr/sbin"]))
    if program is None:
        raise RefusedError("PgBouncer is not installed: run scripts/install-postgres.sh")
    output = subprocess.check_output([program, "--version"], text=True)
    major, minor = map(int, re.findall(r"\d+", output)[:2])
    if (major, minor) < (1, 18):
        raise RefusedError(f"{program} is PgBouncer {major}.{minor}: install 1.18 or newer")
    return program, (major, minor)


async def _serve_when_ready(
    settings: PoolerSettings, context: ProcessContext, reload_parameters: dict[str, str]
) -> None:
    console = Console(settings.sql_address, lambda: context.get_credentials().passwords)
    await retry_transient_errors(lambda: console.run_command("SHOW VERSION"))
    main_file = Path(settings.data_directory, MAIN_FILE_NAME)
    write_service_file(main_file, format_main_file(reload_parameters))
    async with serve_process_http(context):
        await asyncio.Event().wait()


async def serve_pooler(settings: PoolerSettings, context: ProcessContext) -> None:
    program, version = _find_program()
    parameters = build_parameters(settings, *context.get_listen_address(settings.sql_address))
    overrides = UNLOADABLE_TLS_PARAMETERS if version < TLS_COMPARISON_VERSION else {}
    stop_signal = signal.SIGTERM if version < SIGQUIT_SHUTDOWN_VERSION else signal.SIGQUIT
    with open_service_directory(settings.data_directory) as directory:
        if settings.tls_directory:
            directory.copy_tls_files(Path(settings.tls_directory))
        ConfigurationFiles(directory.path).create_files(context.get_credentials().passwords)
        write_service_file(directory.path / MAIN_FILE_NAME, format_main_file(parameters))
        health = asyncio.create_task(_serve_when_ready(settings, context, parameters | overrides))
        try:
            await directory.run_child([program, MAIN_FILE_NAME], stop_signal)
        finally:
            health.cancel()


if __name__ == "__main__":
    run_process(PoolerSettings, serve_pooler)
