"""One of three restarted etcd supervisors answers, but cannot run etcd."""

import contextlib
import os
import shutil
import socket

import pytest

from tenantshift.catalog.store import Transaction, open_session
from tenantshift.runtime.addresses import split_address
from tests.support.catalog_processes import CatalogProcesses, retry_transient_errors
from tests.support.mounts import limit_free_space, mount_file_system


async def restart_with_fault(catalog, inject_fault):
    """The last member ranks first among equal logs."""
    async with catalog.run_store() as store:
        session = await retry_transient_errors(lambda: open_session(store))
        await retry_transient_errors(lambda: session.commit(Transaction({}, {"key": b"value"})))
        catalog.kill_processes(catalog.processes)
        with inject_fault():
            await catalog.start_processes(catalog.processes[:2])
            session = await retry_transient_errors(lambda: open_session(store))
            snapshot = await retry_transient_errors(lambda: session.read_keys(["key"]))
            assert [entry.value for entry in snapshot.entries] == [b"value"]
        await catalog.start_processes(catalog.processes)


async def test_two_members_serve_while_the_third_cannot_bind_its_port(tmp_path):
    catalog = CatalogProcesses(tmp_path, "etcd")

    @contextlib.contextmanager
    def occupy_port():
        with socket.create_server(split_address(catalog.addresses[2])):
            catalog.processes[2].start()
            yield

    await restart_with_fault(catalog, occupy_port)


@pytest.mark.skipif(os.geteuid() != 0, reason="mounts a file system")
async def test_two_members_serve_while_the_third_cannot_inspect_its_data(tmp_path):
    catalog = CatalogProcesses(tmp_path, "etcd")
    member = catalog.processes[2]

    @contextlib.contextmanager
    def fill_disk():
        source = member.data_directory.rename(tmp_path / "source")
        with mount_file_system(member.data_directory, "--types=tmpfs", "tmpfs"):
            shutil.copytree(source, member.data_directory, dirs_exist_ok=True)
            for path in member.data_directory.glob("data-*/member/snap/db"):
                path.write_bytes(b"damaged" * 4096)
            limit_free_space(member.data_directory, 0)
            member.start()
            yield
            member.kill()

    await restart_with_fault(catalog, fill_disk)
