"""Replaces a supervisor's code with `exec`, while its PgBouncer keeps every connection.

The launcher writes the new argv to `RESTART_FILE_NAME` and sends `RESTART_SIGNAL`. The new code
removes that file.
"""

import os
from pathlib import Path
from typing import NoReturn

import msgspec

from tenantshift.pgbouncer.instance.leases import PrimaryKey
from tenantshift.pgbouncer.instance.pooler import LoadedState
from tenantshift.pgbouncer.instance.settings import RESTART_FILE_NAME

_DESCRIPTOR_VARIABLE = "TENANTSHIFT_PGBOUNCER_HANDOVER"


class Handover(msgspec.Struct):
    watchdog_pid: int
    channel_descriptor: int
    fingerprint: bytes  # of what PgBouncer reads only when it starts
    loaded: LoadedState
    lease_expiries: dict[PrimaryKey, float]


def read_requested_argv(directory: Path) -> list[str]:
    return msgspec.json.decode((directory / RESTART_FILE_NAME).read_bytes(), type=list[str])


def replace_process(argv: list[str], handover: Handover) -> NoReturn:
    descriptor = os.memfd_create("handover", 0)
    with open(descriptor, "wb", closefd=False) as file:
        file.write(msgspec.msgpack.encode(handover))
    os.set_inheritable(handover.channel_descriptor, True)
    os.execvpe(argv[0], argv, os.environ | {_DESCRIPTOR_VARIABLE: str(descriptor)})


def receive_handover() -> Handover | None:
    if (descriptor := os.environ.pop(_DESCRIPTOR_VARIABLE, None)) is None:
        return None
    with open(int(descriptor), "rb") as file:
        file.seek(0)
        handover = msgspec.msgpack.decode(file.read(), type=Handover)
    os.set_inheritable(handover.channel_descriptor, False)
    return handover
