"""The keys that identify one boot of an etcd catalog. A cluster serves only while it has an ID."""

import secrets

from aetcd import rpc

from tenantshift.catalog.etcd.client import EtcdClient
from tenantshift.catalog.store import StoreUnavailableError

# Both keys are outside every range of printable ASCII keys.
BOOT_ID_KEY = b"\xffboot_id"
_BOOT_COUNT_KEY = b"\xffboot_count"
READ_BOOT_ID = {"request_range": {"key": BOOT_ID_KEY}}


def parse_boot_id(reply: rpc.TxnResponse) -> str:
    """Return the boot ID from the reply to a transaction that starts with `READ_BOOT_ID`."""
    boot_range = reply.responses[0].response_range
    if not boot_range.kvs:
        raise StoreUnavailableError("the etcd cluster is forming, and has no boot ID yet")
    return str(boot_range.kvs[0].value, "ascii")


async def has_boot_id(client: EtcdClient) -> bool:
    """The read is linearizable, so it fails unless the member is a voter with a quorum."""
    reply = await client.call("Txn", rpc.TxnRequest(success=[READ_BOOT_ID]))
    return bool(reply.responses[0].response_range.kvs)


def build_boot_replacement() -> rpc.TxnRequest:
    write = {"request_put": {"key": BOOT_ID_KEY, "value": secrets.token_hex(8).encode()}}
    return rpc.TxnRequest(success=[write])


async def start_boot(client: EtcdClient) -> None:
    """Give the cluster a boot ID, unless it has one."""
    request = rpc.TxnRequest(
        compare=[{"key": BOOT_ID_KEY, "target": "MOD", "mod_revision": 0}],
        success=[
            *build_boot_replacement().success,
            {"request_put": {"key": _BOOT_COUNT_KEY}},
        ],
    )
    await client.call("Txn", request)


async def end_boot(client: EtcdClient) -> int:
    """Delete the boot ID. Return the number of boots that the data has seen."""
    operations = [
        {"request_delete_range": {"key": BOOT_ID_KEY}},
        {"request_range": {"key": _BOOT_COUNT_KEY}},
    ]
    reply = await client.call("Txn", rpc.TxnRequest(success=operations))
    return sum(item.version for item in reply.responses[1].response_range.kvs)
