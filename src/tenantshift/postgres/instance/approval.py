"""Succeeds once the supervisor has approved an action of Patroni.

The arguments are the supervisor's socket, the action and, for a copy, its source's address.
"""

import socket
import sys

APPROVAL = b"y"

if __name__ == "__main__":
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(f"\0{sys.argv[1]}")
        connection.sendall(" ".join(sys.argv[2:]).encode() + b"\n")
        sys.exit(connection.recv(1) != APPROVAL)
