"""Shares the sockets of another process. The watchdog imports this module without site-packages."""

import contextlib
import ctypes
import os
import socket

_PIDFD_GETFD = 438
_STANDARD_ERROR = 2

c_library = ctypes.CDLL(None, use_errno=True)


def call_kernel(name: str, number: int, *arguments: object) -> int:
    if (result := int(c_library.syscall(number, *arguments))) < 0:
        raise OSError(ctypes.get_errno(), f"{name}: {os.strerror(ctypes.get_errno())}")
    return result


def _copy_descriptor(pid: int, descriptor: int) -> int:
    process = os.pidfd_open(pid)
    try:
        return call_kernel("pidfd_getfd", _PIDFD_GETFD, process, descriptor, 0)
    finally:
        os.close(process)


def copy_socket(pid: int, descriptor: int) -> socket.socket:
    """Return a duplicate of a socket of the process `pid`. Raise `OSError` for any other file."""
    duplicate = _copy_descriptor(pid, descriptor)
    try:
        return socket.socket(fileno=duplicate)
    except OSError:
        os.close(duplicate)
        raise


def check_process_access(pid: int) -> None:
    os.close(_copy_descriptor(pid, _STANDARD_ERROR))


def end_connection(connection: socket.socket) -> None:
    """End it for every process that has the socket. Data that arrives later causes a reset."""
    with contextlib.suppress(OSError):
        connection.shutdown(socket.SHUT_RDWR)
