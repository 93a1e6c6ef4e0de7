"""Adopted servers with an asynchronous standby, on which the test is the failover manager."""

import contextlib
import os
import signal

import psutil
import psycopg

from tenantshift.verification.polling import wait_until
from tenantshift.verification.process import is_process_alive
from tests.postgres.support.connections import create_postgres_cluster, fetch_value
from tests.postgres.support.external_server import run_external_server, run_program


class AdoptedInstance:
    """Gives an `ExternalInstance` the methods of a process that `up` has started."""

    role = "db_server"

    def __init__(self, external, server, index, peers):
        self.external, self.server, self.name = external, server, f"{server}-postgres-{index}"
        self.port = external.port
        self._peers = peers

    def __repr__(self):
        return self.name

    def list_process_tree(self):
        with contextlib.suppress(FileNotFoundError, psutil.NoSuchProcess):
            pid = int((self.external.pgdata / "postmaster.pid").read_text().split()[0])
            postmaster = psutil.Process(pid)
            return list(filter(is_process_alive, [postmaster, *postmaster.children()]))
        return []

    def is_primary(self):
        with contextlib.suppress(psycopg.OperationalError), self.external.connect() as connection:
            return not fetch_value(connection, "SELECT pg_is_in_recovery()")
        return False

    def start(self, group=None):
        """A former primary becomes a standby of its successor."""
        if self.list_process_tree():
            return
        if not (self.external.pgdata / "standby.signal").exists():
            for peer in filter(AdoptedInstance.is_primary, self._peers):
                self.external.clone(peer.external)
        self.external.start(group=group)

    def kill(self):
        self.external.crash()

    def stop(self):
        run_program("pg_ctl", "stop", "-D", self.external.pgdata, "--mode=fast")

    def pause(self):
        self._send_signal(signal.SIGSTOP)

    def resume(self):
        self._send_signal(signal.SIGCONT)

    def _send_signal(self, number):
        for process in self.list_process_tree():
            with contextlib.suppress(ProcessLookupError):
                os.kill(process.pid, number)

    def promote_standby(self):
        (standby,) = (peer for peer in self._peers if peer is not self)
        standby.external.promote()
        wait_until(standby.is_primary, f"{standby} is promoted")
        return standby


@contextlib.contextmanager
def run_asynchronous_cluster(create_cluster, adopted_servers, servers=(), **fleet_overrides):
    """Yields a cluster with the launched `servers`, and two instances for each adopted name."""
    fleet_overrides = {"app_server_count": 0, "servers": list(servers), **fleet_overrides}
    with contextlib.ExitStack() as cleanup:
        cluster = create_postgres_cluster(create_cluster, **fleet_overrides)
        for server in adopted_servers:
            peers = []
            for index, external in enumerate(cleanup.enter_context(run_external_server())):
                peers.append(AdoptedInstance(external, server, index, peers))
                cleanup.callback(peers[-1].resume)
            cluster.adopted_instances |= {peer.name: peer for peer in peers}
            addresses = ",".join(peer.external.address for peer in peers)
            option = f"--connection-string=postgresql://postgres@{addresses}/postgres"
            cluster.run_json("server", "add", server, option, "--durability=asynchronous")
        yield cluster
