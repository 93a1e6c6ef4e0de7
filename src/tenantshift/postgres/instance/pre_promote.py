"""Patroni's `pre_promote` command. It succeeds once the supervisor has approved the promotion."""

import socket
import sys

APPROVAL = b"y"

if __name__ == "__main__":
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(f"\0{sys.argv[1]}")
        sys.exit(connection.recv(1) != APPROVAL)
