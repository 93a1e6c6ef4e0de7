"""A held connection delivers nothing until it is released, and nothing at all if the hold fails."""

import contextlib
import os
import socket

import pytest

from tenantshift.pgbouncer.instance.sockets import SocketAddresses, find_sockets, hold_packets


@pytest.fixture(params=[(socket.AF_INET, "127.0.0.1"), (socket.AF_INET6, "::1")], ids=["v4", "v6"])
def connection(request):
    """Yields the client's socket, a duplicate that `find_sockets` found, and the server's."""
    family, host = request.param
    with contextlib.ExitStack() as cleanup:
        try:
            listener = cleanup.enter_context(socket.create_server((host, 0), family=family))
        except OSError:
            pytest.skip(f"{host=} is not configured")
        client = cleanup.enter_context(socket.socket(family))
        client.connect(listener.getsockname())
        server = cleanup.enter_context(listener.accept()[0])
        addresses = SocketAddresses.from_socket(client)
        duplicate = cleanup.enter_context(find_sockets(os.getpid(), [addresses])[addresses])
        yield client, duplicate, server


def test_reply_of_a_server_that_exits_is_held_until_the_release(connection):
    client, duplicate, server = connection
    with hold_packets(duplicate):
        server.sendall(b"COMMIT")
        server.close()
        client.settimeout(0.3)
        with pytest.raises(TimeoutError):
            client.recv(16)
    client.settimeout(60)
    assert client.recv(16) == b"COMMIT"


def test_failed_hold_discards_the_reply(connection):
    client, duplicate, server = connection
    with pytest.raises(TimeoutError), hold_packets(duplicate):
        server.sendall(b"COMMIT")
        raise TimeoutError
    server.settimeout(60)
    with pytest.raises(ConnectionError):  # The retransmission has arrived.
        while not server.recv(1):
            server.sendall(b"COMMIT")
    with contextlib.suppress(ConnectionResetError):
        assert client.recv(16) == b""
