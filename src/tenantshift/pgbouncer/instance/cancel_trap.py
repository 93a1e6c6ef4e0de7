"""Takes PgBouncer's cancel requests out of its `send` calls. See journal/cancelled-commits.md.

PgBouncer forwards a request as one unencrypted `send` of 16 bytes, on a new connection. A seccomp
filter stops only calls of that length, so other messages reach no other process. The watchdog
imports this module without site-packages.
"""

import contextlib
import ctypes
import fcntl
import os
import select
import socket
import struct
import threading
from typing import NamedTuple

TRAPPED_REQUEST = struct.Struct("!i16s")
"""PgBouncer's process ID and the request. The request's socket is attached to the message."""

MAX_PENDING_SECONDS = 1.0
"""PgBouncer 1.18 exits if a request's client disconnects while the request's connection is open."""

_CANCEL_LENGTH = 16
_CANCEL_PREFIX = struct.pack("!ii", _CANCEL_LENGTH, 80877102)
_SYSCALL_NUMBERS = {"x86_64": (317, 44), "aarch64": (277, 206)}  # of seccomp and sendto
_PIDFD_GETFD = 438
_PR_SET_NO_NEW_PRIVS = 38
_SET_MODE_FILTER, _SPEC_ALLOW, _NEW_LISTENER = 1, 4, 8
_LOAD, _JUMP_IF_EQUAL, _RETURN = 0x20, 0x15, 0x06
_NUMBER_OFFSET, _THIRD_ARGUMENT_OFFSET = 0, 32  # in struct seccomp_data
_NOTIFY, _ALLOW = 0x7FC00000, 0x7FFF0000
_RECEIVE_NOTIFICATION, _SEND_RESPONSE = 0xC0502100, 0xC0182101
_NOTIFICATION = struct.Struct("QI20xi4xP32x")  # struct seccomp_notif: id, pid, descriptor, buffer
_RESPONSE = struct.Struct("QqiI")  # struct seccomp_notif_resp: id, result, error, flags
_CONTINUE = 1
_STANDARD_ERROR = 2

_library = ctypes.CDLL(None, use_errno=True)


class TrappedCancel(NamedTuple):
    """PgBouncer gives the backend to no other client until `connection` has ended."""

    pgbouncer_pid: int
    packet: bytes
    connection: socket.socket

    @property
    def backend_pid(self) -> int:
        return int.from_bytes(self.packet.removeprefix(_CANCEL_PREFIX)[:4])


def _call_kernel(name: str, number: int, *arguments: object) -> int:
    if (result := int(_library.syscall(number, *arguments))) < 0:
        raise OSError(ctypes.get_errno(), f"{name}: {os.strerror(ctypes.get_errno())}")
    return result


def copy_descriptor(pid: int, descriptor: int) -> int:
    """Return a duplicate of a descriptor of the process `pid`."""
    process = os.pidfd_open(pid)
    try:
        return _call_kernel("pidfd_getfd", _PIDFD_GETFD, process, descriptor, 0)
    finally:
        os.close(process)


def check_process_access(pid: int) -> None:
    os.close(copy_descriptor(pid, _STANDARD_ERROR))


def end_connection(connection: socket.socket) -> None:
    """End it for every process that has the socket. Data that arrives later causes a reset."""
    with contextlib.suppress(OSError):
        connection.shutdown(socket.SHUT_RDWR)


def install_filter() -> int:
    """Filter this thread and its later children. Return the descriptor of the notifications."""
    if (machine := os.uname().machine) not in _SYSCALL_NUMBERS:
        raise OSError(f"the system call numbers of {machine=} are not known")
    seccomp_number, sendto_number = _SYSCALL_NUMBERS[machine]
    instructions = [
        (_LOAD, 0, 0, _NUMBER_OFFSET),
        (_JUMP_IF_EQUAL, 0, 3, sendto_number),
        (_LOAD, 0, 0, _THIRD_ARGUMENT_OFFSET),
        (_JUMP_IF_EQUAL, 0, 1, _CANCEL_LENGTH),
        (_RETURN, 0, 0, _NOTIFY),
        (_RETURN, 0, 0, _ALLOW),
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *i) for i in instructions))
    program = struct.pack("HP", len(instructions), ctypes.addressof(code))
    _library.prctl(_PR_SET_NO_NEW_PRIVS, *map(ctypes.c_ulong, (1, 0, 0, 0)))
    flags = _NEW_LISTENER | _SPEC_ALLOW
    return _call_kernel("seccomp", seccomp_number, _SET_MODE_FILTER, flags, program)


def relay_cancel_requests(listener: int, channel: socket.socket) -> None:
    """Run forever. Send each request to `channel`, while PgBouncer believes that it was sent."""
    while True:
        with contextlib.suppress(FileNotFoundError, InterruptedError):  # The call is repeated.
            notification = bytearray(_NOTIFICATION.size)
            fcntl.ioctl(listener, _RECEIVE_NOTIFICATION, notification)
            _answer_notification(listener, channel, *_NOTIFICATION.unpack(notification))


def _take_request(pid: int, descriptor: int, address: int) -> TrappedCancel | None:
    with contextlib.suppress(PermissionError):  # `check_process_access` reports it.
        with open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
            packet = os.pread(memory.fileno(), _CANCEL_LENGTH, address)
        if packet.startswith(_CANCEL_PREFIX):
            connection = socket.socket(fileno=copy_descriptor(pid, descriptor))
            return TrappedCancel(pid, packet, connection)
    return None


def _answer_notification(
    listener: int, channel: socket.socket, call_id: int, pid: int, descriptor: int, address: int
) -> None:
    if (cancel := _take_request(pid, descriptor, address)) is None:
        fcntl.ioctl(listener, _SEND_RESPONSE, _RESPONSE.pack(call_id, 0, 0, _CONTINUE))
        return
    fcntl.ioctl(listener, _SEND_RESPONSE, _RESPONSE.pack(call_id, _CANCEL_LENGTH, 0, 0))
    rights = [(socket.SOL_SOCKET, socket.SCM_RIGHTS, struct.pack("i", cancel.connection.fileno()))]
    with contextlib.suppress(OSError):  # The supervisor is paused, so the request is dropped.
        channel.sendmsg([TRAPPED_REQUEST.pack(pid, cancel.packet)], rights, socket.MSG_DONTWAIT)
    threading.Thread(target=_expire_request, args=[cancel.connection], daemon=True).start()


def _expire_request(connection: socket.socket) -> None:
    """Wait until the supervisor ends `connection`, or else end it after `MAX_PENDING_SECONDS`."""
    with connection:
        poller = select.poll()
        poller.register(connection, select.POLLIN)
        poller.poll(MAX_PENDING_SECONDS * 1000)
        end_connection(connection)
