"""Opens the store that a process's settings name."""

import contextlib
from collections.abc import AsyncIterator, Sequence
from pathlib import Path
from typing import Literal

from tenantshift.catalog.etcd.gateway import connect_gateways
from tenantshift.catalog.etcd.store import EtcdStore
from tenantshift.catalog.store import Store
from tenantshift.catalog.stores.remote import RemoteStore
from tenantshift.protocol.errors import InvalidRequestError
from tenantshift.protocol.network import Network
from tenantshift.runtime.tls import create_client_context


@contextlib.asynccontextmanager
async def connect_store(
    kind: Literal["sqlite", "etcd"],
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
    tls = create_client_context(Path(etcd_tls_directory))
    async with connect_gateways(addresses, tls) as gateways:
        yield EtcdStore(gateways)
