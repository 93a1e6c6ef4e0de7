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
    def __init__(self, directory, name="default", peer_urls=None):
        self.address, self.tls_directory = allocate_address(), directory / "tls"
        self.data_directory = directory / name
        CertificateAuthority(self.tls_directory).issue_certificate([], self.tls_directory)
        peer_urls = peer_urls or {name: f"http://{allocate_address()}"}
        peer_url = peer_urls[name]
        self._flags = {
            "name": name,
            "data-dir": self.data_directory,
            "listen-client-urls": f"https://{self.address}",
            "advertise-client-urls": f"https://{self.address}",
            "listen-peer-urls": peer_url,
            "initial-advertise-peer-urls": peer_url,
            "initial-cluster": ",".join(f"{name}={url}" for name, url in peer_urls.items()),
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


def call_etcd(client, method_name, request):
    return retry_transient_errors(lambda: client.call(method_name, request))


def write_key(session, key):
    return retry_transient_errors(lambda: session.commit(Transaction({}, {key: b"value"})))


async def write_unrelated_keys(client, write_count):
    """Write as another application does. Returns the last revision."""
    for _ in range(write_count):
        reply = await call_etcd(client, "Put", rpc.PutRequest(key=b"unrelated"))
    return reply.header.revision


@pytest.mark.parametrize("is_compacted", [True, False])
async def test_restore_with_a_higher_revision_ends_the_boot(tmp_path, is_compacted):
    """`etcdutl snapshot restore --bump-revision --mark-compacted` keeps the cluster ID.

    Without those options, other applications' writes raise the revision.
    """
    etcd = EtcdServer(tmp_path)
    async with connect_members([etcd.address], etcd.tls_directory) as clients:
        store = ExistingEtcdStore(clients)
        with etcd.keep_running():
            session = await retry_transient_errors(lambda: open_session(store))
        shutil.copytree(etcd.data_directory, tmp_path / "old")
        with etcd.keep_running():
            revision = await write_key(session, "lost")
            await call_etcd(clients[0], "Compact", rpc.CompactionRequest(revision=revision))
            revision = await write_key(session, "lost")  # This compaction does not end the boot.
        shutil.rmtree(etcd.data_directory)
        shutil.copytree(tmp_path / "old", etcd.data_directory)
        with etcd.keep_running():
            revision = await write_unrelated_keys(clients[0], revision)
            if is_compacted:
                await call_etcd(clients[0], "Compact", rpc.CompactionRequest(revision=revision))
            with pytest.raises(CatalogRestartedError):
                await session.commit(Transaction({}, {"key": b"value"}))
            session = await retry_transient_errors(lambda: open_session(store))
            snapshot = await retry_transient_errors(lambda: session.read_keys(["key", "lost"]))
            assert snapshot.entries == []


async def test_compaction_keeps_three_members_equal(tmp_path):
    """Only the member that receives a transaction rejects it for a read at a compacted revision.

    The compaction looks like a restore that lost no commit which this process has seen. Another
    orchestrator's commit may be lost, so the next commit must not be acknowledged either.
    """
    peer_urls = {name: f"http://{allocate_address()}" for name in ("a", "b", "c")}
    members = [EtcdServer(tmp_path, name, peer_urls) for name in peer_urls]
    async with connect_members([m.address for m in members], members[0].tls_directory) as clients:
        with contextlib.ExitStack() as processes:
            for member in members:
                processes.enter_context(member.keep_running())
            store = ExistingEtcdStore(clients)
            session = await retry_transient_errors(lambda: open_session(store))
            await write_key(session, "before")
            revision = await write_unrelated_keys(clients[0], 1)
            await call_etcd(clients[0], "Compact", rpc.CompactionRequest(revision=revision))
            with pytest.raises(CatalogRestartedError):
                await write_key(session, "after")
            await write_unrelated_keys(clients[0], 1)
            read_all = rpc.RangeRequest(key=b"\0", range_end=b"\0")
            contents = [list((await call_etcd(c, "Range", read_all)).kvs) for c in clients]
    assert contents[0] == contents[1] == contents[2]
