"""Opens the store that a process's settings name."""

import contextlib
from collections.abc import AsyncIterator, Sequence
from pathlib import Path
from typing import Literal

from tenantshift.catalog.etcd.client import connect_members
from tenantshift.catalog.etcd.existing import ExistingEtcdStore
from tenantshift.catalog.etcd.store import EtcdStore
from tenantshift.catalog.store import Store
from tenantshift.catalog.stores.remote import RemoteStore
from tenantshift.protocol.errors import InvalidRequestError
from tenantshift.protocol.network import Network


@contextlib.asynccontextmanager
async def connect_store(
    kind: Literal["sqlite", "etcd", "existing-etcd"],
    addresses: Sequence[str],
    network: Network,
    etcd_tls_directory: str | None,
) -> AsyncIterator[Store]:
    """`addresses` holds the SQLite process's RPC address, or etcd's client addresses."""
    if kind == "sqlite":
        if len(addresses) != 1:
            raise InvalidRequestError(f"a SQLite catalog has 1 address, not {len(addresses)}")
        yield RemoteStore(network, addresses[0])
        return
    if not addresses or etcd_tls_directory is None:
        raise InvalidRequestError("an etcd catalog requires its addresses and a TLS directory")
    async with connect_members(addresses, Path(etcd_tls_directory)) as clients:
        yield EtcdStore(clients) if kind == "etcd" else ExistingEtcdStore(clients)
