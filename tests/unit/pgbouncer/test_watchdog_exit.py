"""The watchdog ends its child, which may not have a parent-death signal yet."""

import socket
import subprocess
import sys

from tenantshift.pgbouncer.instance import watchdog


def test_child_ends_if_the_supervisor_has_died_after_its_first_request():
    channel, peer = socket.socketpair(type=socket.SOCK_SEQPACKET)
    with channel:
        channel.send(watchdog.DEADLINE.pack(0))
    with peer:
        argv = [sys.executable, "-m", watchdog.__name__, str(peer.fileno()), "0", "sleep", "120"]
        # A surviving child would keep the pipes open.
        result = subprocess.run(argv, pass_fds=[peer.fileno()], capture_output=True, timeout=60)
    assert result.returncode == 1, result.stderr
