"""The I/O scheduling class of the calling thread. See ioprio_set(2) and journal/design/bulk-io.md.

The `mq-deadline` and `bfq` schedulers hold a request of the idle class while any other is in
flight. So commits go first, and the held requests for adjacent blocks merge into one.
"""

import ctypes
import os

# The C library has no wrapper. The number -1 makes the call fail, which leaves the class as it is.
_SYSCALL_NUMBER = {"x86_64": 251, "aarch64": 30}.get(os.uname().machine, -1)
_WHO_PROCESS = 1
_BEST_EFFORT_PRIORITY = 2 << 13 | 4
_IDLE_PRIORITY = 3 << 13

_libc = ctypes.PyDLL(None)  # The call never blocks, so it keeps the GIL.


def set_io_class(*, is_idle: bool) -> None:
    priority = _IDLE_PRIORITY if is_idle else _BEST_EFFORT_PRIORITY
    _libc.syscall(_SYSCALL_NUMBER, _WHO_PROCESS, 0, priority)
