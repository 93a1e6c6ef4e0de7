"""Tells the members on one machine whether another of them does bulk work."""

import fcntl
import os
import struct

_FLOCK = struct.Struct("hhqqi4x")  # l_type, l_whence, l_start, l_len, l_pid


class ActivityLock:
    """A shared lock on `directory`, which the kernel releases when the process ends.

    No call blocks, because an exclusive lock needs a descriptor that is open for writing.
    """

    def __init__(self, directory: str) -> None:
        self._descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)

    def set_held(self, is_held: bool) -> None:
        self._call_fcntl(fcntl.F_OFD_SETLK, fcntl.F_RDLCK if is_held else fcntl.F_UNLCK)

    def has_other_holder(self) -> bool:
        return self._call_fcntl(fcntl.F_OFD_GETLK, fcntl.F_WRLCK) != fcntl.F_UNLCK

    def _call_fcntl(self, command: int, lock_type: int) -> int:
        """Return the resulting `l_type`."""
        argument = _FLOCK.pack(lock_type, os.SEEK_SET, 0, 0, 0)
        return int(_FLOCK.unpack(fcntl.fcntl(self._descriptor, command, argument))[0])
