"""Commits through etcd's JSON gateway, alternating with gRPC. See journal/design/etcd-client.md.

Run `python -m experiments.etcd_json_gateway`.
"""

import functools
import tempfile
from pathlib import Path

import aiohttp
import msgspec
import uvloop

from benchmarks.catalog_store import measure_commits
from tenantshift.catalog.store import Transaction, open_session
from tenantshift.runtime.tls import create_client_context
from tests.support.catalog_processes import CatalogProcesses


async def commit_as_json(http_session: aiohttp.ClientSession, transaction: Transaction) -> int:
    conditions = [
        {"key": key.encode(), "target": "MOD", "mod_revision": version}
        for key, version in transaction.expected_versions.items()
    ]
    writes = [
        {"request_put": {"key": key.encode(), "value": value}}
        for key, value in transaction.writes.items()
    ]
    body = msgspec.json.encode({"compare": conditions, "success": writes})
    async with http_session.post("/v3/kv/txn", data=body, raise_for_status=True) as response:
        reply = msgspec.json.decode(await response.read())
    assert reply["succeeded"]
    return int(reply["header"]["revision"])


async def compare_clients(catalog: CatalogProcesses) -> None:
    connector = aiohttp.TCPConnector(ssl=create_client_context(catalog.tls_directory))
    leader_url = f"https://{catalog.addresses[-1]}"  # The last member bootstraps the cluster.
    async with (
        catalog.run_store() as store,
        aiohttp.ClientSession(leader_url, connector=connector) as http_session,
    ):
        clients = {
            "json": functools.partial(commit_as_json, http_session),
            "grpc": (await open_session(store)).commit,
        }
        for concurrency in (1, 16) * 3:
            for name, commit in clients.items():
                print(name, await measure_commits(catalog, commit, concurrency))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        uvloop.run(compare_clients(CatalogProcesses(Path(directory), "etcd")))
