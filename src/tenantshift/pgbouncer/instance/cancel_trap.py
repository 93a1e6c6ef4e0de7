"""Takes PgBouncer's cancel requests out of its `send` calls.

See journal/design/cancelled-commits.md.

PgBouncer forwards a request as one unencrypted `send` of 16 bytes, on a new connection. A seccomp
filter stops only `connect` calls and sends of that length, so other messages reach no other
process. The watchdog imports this module without site-packages.
"""

import contextlib
import ctypes
import errno
import fcntl
import marshal
import os
import select
import socket
import struct
import threading
import time
from typing import Any, NamedTuple

from tenantshift.pgbouncer.instance.descriptors import (
    c_library,
    call_kernel,
    copy_socket,
    end_connection,
)
from tenantshift.pgbouncer.instance.server_connections import SendPosition, ServerConnections

MAX_PENDING_SECONDS = 1.0
"""How long a request's client waits for a supervisor that does not answer."""
DIRECT_SOCKETS_FILE_NAME = "unreplicated-sockets.txt"
"""In the watchdog's working directory: the Unix socket of each server without standbys."""
REQUEST_FILE_PREFIX = "cancel-request-"
"""Such a file has a request to a TCP server, until a supervisor has delivered or dropped it."""
STALLED_SERVER_SECONDS = 30.0
"""After a timeout, PgBouncer is not stopped for that server's replies for this long."""

_CANCEL_LENGTH = 16
_CANCEL_PREFIX = struct.pack("!ii", _CANCEL_LENGTH, 80877102)
_PR_SET_NO_NEW_PRIVS = 38
_SET_MODE_FILTER, _SPEC_ALLOW, _NEW_LISTENER = 1, 4, 8
_LOAD, _JUMP_IF_EQUAL, _RETURN = 0x20, 0x15, 0x06
_NUMBER_OFFSET, _THIRD_ARGUMENT_OFFSET = 0, 32  # in struct seccomp_data
_NOTIFY, _ALLOW = 0x7FC00000, 0x7FFF0000
_RECEIVE_NOTIFICATION, _SEND_RESPONSE = 0xC0502100, 0xC0182101
_NOTIFICATION = struct.Struct("QI4xi12xi4xP32x")  # struct seccomp_notif
_RESPONSE = struct.Struct("QqiI")  # struct seccomp_notif_resp: id, result, error, flags
_CONTINUE = 1


class _SyscallNumbers(NamedTuple):
    seccomp: int
    sendto: int
    connect: int


_SYSCALL_NUMBERS = {
    "x86_64": _SyscallNumbers(317, 44, 42),
    "aarch64": _SyscallNumbers(277, 206, 203),
}


class _TrappedCall(NamedTuple):
    id: int
    pid: int
    number: int
    descriptor: int
    buffer_address: int


class TrappedCancel(NamedTuple):
    """PgBouncer gives the backend to no other client while it has `connection` open."""

    connection: socket.socket
    pgbouncer_pid: int
    packet: bytes
    peer: Any  # the server's socket address
    positions: list[SendPosition]  # of the TCP connections to `peer`, at the time of the request

    @property
    def backend_pid(self) -> int:
        return int.from_bytes(self.packet.removeprefix(_CANCEL_PREFIX)[:4])

    @property
    def file_name(self) -> str:
        return f"{REQUEST_FILE_PREFIX}{os.fstat(self.connection.fileno()).st_ino}"

    def encode_message(self) -> bytes:
        """`connection` is attached to the message."""
        positions = [tuple(position) for position in self.positions]
        return marshal.dumps((self.pgbouncer_pid, self.packet, self.peer, positions))

    @classmethod
    def decode_message(cls, message: bytes, connection: socket.socket) -> "TrappedCancel":
        pid, packet, peer, positions = marshal.loads(message)
        return cls(connection, pid, packet, peer, [SendPosition(*item) for item in positions])


def _install_filter(numbers: _SyscallNumbers) -> int:
    """Return the descriptor of the notifications."""
    instructions = [
        (_LOAD, 0, 0, _NUMBER_OFFSET),
        (_JUMP_IF_EQUAL, 3, 0, numbers.connect),
        (_JUMP_IF_EQUAL, 0, 3, numbers.sendto),
        (_LOAD, 0, 0, _THIRD_ARGUMENT_OFFSET),
        (_JUMP_IF_EQUAL, 0, 1, _CANCEL_LENGTH),
        (_RETURN, 0, 0, _NOTIFY),
        (_RETURN, 0, 0, _ALLOW),
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *i) for i in instructions))
    program = struct.pack("HP", len(instructions), ctypes.addressof(code))
    c_library.prctl(_PR_SET_NO_NEW_PRIVS, *map(ctypes.c_ulong, (1, 0, 0, 0)))
    flags = _NEW_LISTENER | _SPEC_ALLOW
    return call_kernel("seccomp", numbers.seccomp, _SET_MODE_FILTER, flags, program)


class CancelTrap:
    """Filters the calls of the creating thread and of its later children.

    With `fails_sends`, PgBouncer is told that a request to a TCP server could not be sent, and
    forgets it at once. Otherwise it believes that the request was sent, and waits for the server.
    """

    def __init__(self, channel: socket.socket, fails_sends: bool) -> None:
        if (machine := os.uname().machine) not in _SYSCALL_NUMBERS:
            raise OSError(f"the system call numbers of {machine=} are not known")
        self._numbers = _SYSCALL_NUMBERS[machine]
        self._listener = _install_filter(self._numbers)
        self._channel = channel
        self._fails_sends = fails_sends
        self._connections = ServerConnections()
        self._stalled_until: dict[str, float] = {}  # by the path of a server's socket

    def relay_requests(self) -> None:
        """Run forever. Send each request to the channel."""
        while True:
            with contextlib.suppress(FileNotFoundError, InterruptedError):  # The call is repeated.
                notification = bytearray(_NOTIFICATION.size)
                fcntl.ioctl(self._listener, _RECEIVE_NOTIFICATION, notification)
                self._answer_call(_TrappedCall(*_NOTIFICATION.unpack(notification)))

    def _send_response(
        self, call: _TrappedCall, result: int = 0, error: int = 0, flags: int = 0
    ) -> None:
        fcntl.ioctl(self._listener, _SEND_RESPONSE, _RESPONSE.pack(call.id, result, -error, flags))

    def _answer_call(self, call: _TrappedCall) -> None:
        if call.number == self._numbers.connect:
            self._connections.add_descriptor(call.descriptor)
        elif cancel := self._take_request(call):
            self._relay_request(call, cancel)
            return
        self._send_response(call, flags=_CONTINUE)

    def _take_request(self, call: _TrappedCall) -> TrappedCancel | None:
        try:
            with open(f"/proc/{call.pid}/mem", "rb", buffering=0) as memory:
                packet = os.pread(memory.fileno(), _CANCEL_LENGTH, call.buffer_address)
            if not packet.startswith(_CANCEL_PREFIX):
                return None
            connection = copy_socket(call.pid, call.descriptor)
        except PermissionError:  # `check_process_access` reports it.
            return None
        try:
            peer = connection.getpeername()
        except OSError:  # The server has reset the connection, so the call fails by itself.
            connection.close()
            return None
        is_tcp = connection.family != socket.AF_UNIX
        positions = self._connections.list_positions(call.pid, peer) if is_tcp else []
        return TrappedCancel(connection, call.pid, packet, peer, positions)

    def _deliver_request(self, call: _TrappedCall, cancel: TrappedCancel) -> None:
        """PgBouncer is stopped in `call`, so it cannot give the backend another statement."""
        is_stalled = time.monotonic() < self._stalled_until.get(cancel.peer, 0)
        with cancel.connection as connection:
            with contextlib.suppress(OSError):  # The server has closed the connection.
                os.write(connection.fileno(), cancel.packet)  # The filter would stop a `send`.
            has_ended = _wait_for_end(connection, 0 if is_stalled else MAX_PENDING_SECONDS)
        if has_ended:
            self._send_response(call, error=errno.ECANCELED)
            return
        if not is_stalled:
            self._stalled_until[cancel.peer] = time.monotonic() + STALLED_SERVER_SECONDS
        self._send_response(call, result=_CANCEL_LENGTH)  # PgBouncer then reserves the backend.

    def _relay_request(self, call: _TrappedCall, cancel: TrappedCancel) -> None:
        connection = cancel.connection
        if connection.family != socket.AF_UNIX:
            _store_request(cancel)
        elif self._fails_sends and _is_unreplicated(cancel.peer):
            self._deliver_request(call, cancel)
            return
        if self._fails_sends and connection.family != socket.AF_UNIX:
            self._send_response(call, error=errno.ECANCELED)
            end_connection(connection)
        else:
            self._send_response(call, result=_CANCEL_LENGTH)
        rights = [(socket.SOL_SOCKET, socket.SCM_RIGHTS, struct.pack("i", connection.fileno()))]
        with contextlib.suppress(OSError):  # The supervisor is paused, so the request is dropped.
            self._channel.sendmsg([cancel.encode_message()], rights, socket.MSG_DONTWAIT)
        threading.Thread(target=_expire_request, args=[connection], daemon=True).start()


def _is_unreplicated(socket_path: str | bytes) -> bool:
    with contextlib.suppress(OSError, ValueError), open(DIRECT_SOCKETS_FILE_NAME) as file:
        paths = map(os.path.realpath, file.read().splitlines())
        return isinstance(socket_path, str) and os.path.realpath(socket_path) in paths
    return False


def _store_request(cancel: TrappedCancel) -> None:
    flags = os.O_WRONLY | os.O_CREAT | os.O_EXCL
    with contextlib.suppress(OSError), open(os.open(cancel.file_name, flags, 0o600), "wb") as file:
        file.write(cancel.encode_message())


def _wait_for_end(connection: socket.socket, timeout_seconds: float) -> bool:
    poller = select.poll()
    poller.register(connection, select.POLLIN)
    return bool(poller.poll(timeout_seconds * 1000))


def _expire_request(connection: socket.socket) -> None:
    """Wait until the supervisor ends `connection`, or else end it after `MAX_PENDING_SECONDS`."""
    with connection:
        _wait_for_end(connection, MAX_PENDING_SECONDS)
        end_connection(connection)
