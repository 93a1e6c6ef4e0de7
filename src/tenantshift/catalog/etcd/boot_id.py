"""The keys that identify one boot of an etcd catalog. A cluster serves only while it has an ID."""

import secrets

from tenantshift.catalog.etcd.gateway import Gateway
from tenantshift.catalog.etcd.messages import TransactionReply
from tenantshift.catalog.store import StoreUnavailableError

# Both keys are outside every range of printable ASCII keys.
BOOT_ID_KEY = b"\xffboot_id"
_BOOT_COUNT_KEY = b"\xffboot_count"
READ_BOOT_ID = {"request_range": {"key": BOOT_ID_KEY}}


def parse_boot_id(reply: TransactionReply) -> str:
    """Return the boot ID from the reply to a transaction that starts with `READ_BOOT_ID`."""
    boot_range = reply.responses[0].response_range
    if boot_range is None or not boot_range.kvs:
        raise StoreUnavailableError("the etcd cluster is forming, and has no boot ID yet")
    return boot_range.kvs[0].value.decode()


async def has_boot_id(gateway: Gateway) -> bool:
    """The read is linearizable, so it fails unless the member is a voter with a quorum."""
    reply = await gateway.call("kv/txn", {"success": [READ_BOOT_ID]}, TransactionReply)
    return bool(reply.get_key_values())


async def start_boot(gateway: Gateway) -> None:
    """Give the cluster a boot ID, unless it has one."""
    body = {
        "compare": [{"key": BOOT_ID_KEY, "target": "MOD", "mod_revision": 0}],
        "success": [
            {"request_put": {"key": BOOT_ID_KEY, "value": secrets.token_hex(8).encode()}},
            {"request_put": {"key": _BOOT_COUNT_KEY}},
        ],
    }
    await gateway.call("kv/txn", body, TransactionReply)


async def end_boot(gateway: Gateway) -> int:
    """Delete the boot ID. Return the number of boots that the data has seen."""
    operations = [
        {"request_delete_range": {"key": BOOT_ID_KEY}},
        {"request_range": {"key": _BOOT_COUNT_KEY}},
    ]
    reply = await gateway.call("kv/txn", {"success": operations}, TransactionReply)
    return sum(item.version for item in reply.get_key_values())
