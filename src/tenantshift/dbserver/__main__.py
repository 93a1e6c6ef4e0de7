"""The process of one member of a stand-in database server."""

import asyncio
import contextlib
import os
import sys
from pathlib import Path

import psutil
import structlog
from prometheus_client import Gauge

from tenantshift.dbserver.data_directory import WAL_PATH
from tenantshift.dbserver.member import Member
from tenantshift.dbserver.os_disk import OsDisk
from tenantshift.dbserver.settings import DbServerSettings
from tenantshift.dbserver.store.state import StorageLimits
from tenantshift.dbserver.tables.manifest import TENANTS_DIRECTORY
from tenantshift.dbserver.workers.pool import ProcessPool
from tenantshift.handoff.disk_space import measure_disk_space
from tenantshift.runtime.data_api import DataApi
from tenantshift.runtime.data_directory import lock_data_directory
from tenantshift.runtime.hooks import HookRunner
from tenantshift.runtime.http_endpoints import serve_process_http
from tenantshift.runtime.process import ProcessContext, run_process

LOCK_TIMEOUT_SECONDS = 30.0
"""The workers of a killed member hold its lock until they exit, late on a busy host."""
DIRECTORY_CHECK_INTERVAL_SECONDS = 1.0


def register_metrics(member: Member, workers: ProcessPool) -> None:
    Gauge("tenantshift_pacing_window", "Batches of bulk disk work allowed in flight").set_function(
        workers.get_window
    )
    Gauge("tenantshift_member_serving", "1 if this member is the primary").set_function(
        lambda: member.build_report().is_serving
    )
    Gauge("tenantshift_member_ready", "1 if this member has caught up").set_function(
        lambda: member.build_report().is_ready
    )
    Gauge("tenantshift_log_generation", "Generation of the last applied entry").set_function(
        lambda: member.build_report().committed.generation
    )
    Gauge("tenantshift_log_applied_index", "Index of the last applied entry").set_function(
        lambda: member.build_report().committed.index
    )


def restart_if_erased(directory: Path, lock_descriptor: int) -> None:
    """Start over if `directory` was emptied or replaced, instead of writing to unlinked files."""
    has_files = all((directory / name).exists() for name in (WAL_PATH, TENANTS_DIRECTORY))
    if has_files and os.path.samestat(directory.stat(), os.fstat(lock_descriptor)):
        return
    structlog.get_logger().info("restarting_after_erasure", data_directory=directory)
    for worker in psutil.Process().children():  # The next program image would not reap them.
        with contextlib.suppress(psutil.NoSuchProcess):
            worker.kill()
            worker.wait()
    os.execv(sys.executable, [sys.executable, *sys.orig_argv[1:]])


async def monitor_directory(member: Member, directory: Path, lock_descriptor: int) -> None:
    """A sealed server may be erased at any time, so it is checked only before its reuse."""
    while True:
        await asyncio.sleep(DIRECTORY_CHECK_INTERVAL_SECONDS)
        if member.incarnation and not member.incarnation.engine.store.ledger.state.sealed:
            restart_if_erased(directory, lock_descriptor)


async def serve_member(settings: DbServerSettings, context: ProcessContext) -> None:
    directory = Path(settings.data_directory)
    with lock_data_directory(directory, LOCK_TIMEOUT_SECONDS) as lock_descriptor:
        disk = OsDisk(directory)
        disk.drop_cached_pages(WAL_PATH)
        workers = ProcessPool(settings, context.environment.network, disk, lock_descriptor)
        member = Member(
            settings,
            context.environment,
            disk,
            run_hook=HookRunner(settings.hooks, settings.hook_timeout_seconds).run_hook,
            limits=StorageLimits(
                scrub_interval_seconds=settings.scrub_interval_seconds,
                scrub_reads_per_second=settings.scrub_reads_per_second,
            ),
            workers=workers,
            before_reuse=lambda: restart_if_erased(directory, lock_descriptor),
            measure_disk=lambda: measure_disk_space(settings.name, directory),
        )
        register_metrics(member, workers)
        data_api = DataApi(context.get_credentials, member.execute_row_request, requires_epoch=True)
        await context.serve_rpc(member.dispatcher)
        async with serve_process_http(context, data_api), asyncio.TaskGroup() as tasks:
            tasks.create_task(monitor_directory(member, directory, lock_descriptor))
            await member.run()


if __name__ == "__main__":
    run_process(DbServerSettings, serve_member)
