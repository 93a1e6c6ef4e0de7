"""A fleet whose catalog is an etcd cluster that `up` did not start."""

import contextlib
import shutil
import subprocess

import pytest
from aetcd import rpc

from tenantshift.catalog.etcd.client import connect_members
from tenantshift.catalog.etcd.existing import ExistingEtcdStore
from tenantshift.catalog.store import (
    MAX_TRANSACTION_KEYS,
    CatalogRestartedError,
    Entry,
    Transaction,
    TransactionTooLargeError,
    open_session,
)
from tenantshift.launcher.certificates import CertificateAuthority
from tenantshift.verification.polling import wait_until
from tests.support.catalog_processes import allocate_address, retry_transient_errors


class EtcdServer:
    def __init__(self, directory):
        self.address, self.tls_directory = allocate_address(), directory / "tls"
        self.data_directory = directory / "data"
        CertificateAuthority(self.tls_directory).issue_certificate([], self.tls_directory)
        peer_url = f"http://{allocate_address()}"
        self._flags = {
            "data-dir": self.data_directory,
            "listen-client-urls": f"https://{self.address}",
            "advertise-client-urls": f"https://{self.address}",
            "listen-peer-urls": peer_url,
            "initial-advertise-peer-urls": peer_url,
            "initial-cluster": f"default={peer_url}",
            "trusted-ca-file": self.tls_directory / "ca.pem",
            "cert-file": self.tls_directory / "cert.pem",
            "key-file": self.tls_directory / "key.pem",
            "client-cert-auth": "true",
        }

    @contextlib.contextmanager
    def keep_running(self):
        argv = ["etcd", *(f"--{name}={value}" for name, value in self._flags.items())]
        with subprocess.Popen(argv, stderr=subprocess.DEVNULL) as process:
            try:
                yield
            finally:
                process.kill()


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_fleet_recovers_from_a_restored_cluster(create_cluster, tmp_path, disk):
    etcd = EtcdServer(tmp_path)
    settings = {"clusters": {"default": [etcd.address]}, "tls_directory": str(etcd.tls_directory)}
    with etcd.keep_running():
        cluster = create_cluster(2, catalog="etcd", etcd=settings)
        assert cluster.get_processes("catalog") == []
        (tenant,) = cluster.create_tenants("db-0")
    shutil.copytree(etcd.data_directory, tmp_path / "old")
    with etcd.keep_running():
        cluster.run_json("move", tenant, "--to", "db-1")
    shutil.rmtree(etcd.data_directory)
    if disk == "old":
        shutil.copytree(tmp_path / "old", etcd.data_directory)
    with etcd.keep_running():
        admin = cluster.create_admin_client()
        wait_until(
            lambda: admin.send_request("GET", "/v1/region")["moves_paused_reason"],
            "the catalog has been rebuilt",
        )
        assert cluster.get_tenants()[tenant]["server"] == "db-1"
        cluster.run_json("region", "resume")
        cluster.run_json("drain", "db-1")
        cluster.assert_seeded_rows([tenant])


async def test_transactions_fit_the_default_operation_limit(tmp_path):
    """ops-2: etcd accepts 128 operations in one list."""
    etcd = EtcdServer(tmp_path)
    keys = [f"key/{index:04}" for index in range(MAX_TRANSACTION_KEYS)]
    with etcd.keep_running():
        async with connect_members([etcd.address], etcd.tls_directory) as clients:
            store = ExistingEtcdStore(clients)
            session = await retry_transient_errors(lambda: open_session(store))
            transaction = Transaction({}, dict.fromkeys(keys, b"value"))
            revision = await retry_transient_errors(lambda: session.commit(transaction))
            snapshot = await retry_transient_errors(lambda: session.read_keys(keys))
            assert snapshot.entries == [Entry(key, b"value", revision) for key in keys]
            # The committer then halves its batch.
            transaction = Transaction(dict.fromkeys(keys[:200], revision), {keys[0]: None})
            with pytest.raises(TransactionTooLargeError):
                await retry_transient_errors(lambda: session.commit(transaction))


async def test_restore_with_a_higher_revision_ends_the_boot(tmp_path):
    """`etcdutl snapshot restore --bump-revision --mark-compacted` keeps the cluster ID."""
    etcd = EtcdServer(tmp_path)
    async with connect_members([etcd.address], etcd.tls_directory) as clients:
        store = ExistingEtcdStore(clients)

        def call_etcd(method_name, request):
            return retry_transient_errors(lambda: clients[0].call(method_name, request))

        def write_key(key):
            return retry_transient_errors(lambda: session.commit(Transaction({}, {key: b"value"})))

        with etcd.keep_running():
            session = await retry_transient_errors(lambda: open_session(store))
        shutil.copytree(etcd.data_directory, tmp_path / "old")
        with etcd.keep_running():
            revision = await write_key("lost")
            await call_etcd("Compact", rpc.CompactionRequest(revision=revision))
            revision = await write_key("lost")  # An ordinary compaction does not end the boot.
        shutil.rmtree(etcd.data_directory)
        shutil.copytree(tmp_path / "old", etcd.data_directory)
        with etcd.keep_running():
            for _ in range(revision):
                reply = await call_etcd("Put", rpc.PutRequest(key=b"unrelated"))
            await call_etcd("Compact", rpc.CompactionRequest(revision=reply.header.revision))
            with pytest.raises(CatalogRestartedError):
                await session.commit(Transaction({}, {"key": b"value"}))
            session = await retry_transient_errors(lambda: open_session(store))
            snapshot = await retry_transient_errors(lambda: session.read_keys(["key", "lost"]))
            assert snapshot.entries == []
