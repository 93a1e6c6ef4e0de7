import asyncio
import contextlib
import errno
import socket
import struct
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from hypothesis import given
from hypothesis import strategies as st

from tenantshift.launcher.certificates import CertificateAuthority
from tenantshift.protocol.errors import (
    InvalidRequestError,
    OutcomeUnknownError,
    StaleEpochError,
    UnauthorizedError,
    UnreachableError,
    UnsupportedVersionError,
)
from tenantshift.protocol.network import Dispatcher, Request
from tenantshift.runtime.credentials import Credentials
from tenantshift.runtime.rpc import (
    MAX_FRAME_BYTES,
    RpcServer,
    TcpNetwork,
    client,
    server,
    tls_transport,
)
from tenantshift.runtime.rpc.framing import FrameProtocol, encode_frame
from tenantshift.runtime.rpc.listener import ACCEPT_BATCH_SIZE
from tenantshift.runtime.tls import create_client_context, create_server_context


class Echo(Request[bytes], frozen=True):
    allows_data_token = True
    payload: bytes


class Refuse(Request[None], frozen=True):
    pass


class Block(Request[None], frozen=True):
    pass


class Unregistered(Request[None], frozen=True):
    pass


def build_credentials(*cluster_tokens):
    return Credentials(
        cluster_tokens=cluster_tokens,
        admin_tokens=("admin",),
        read_only_tokens=("read",),
        data_tokens=("data",),
    )


def create_tls_contexts(directory):
    """Return a server and a client context under a new authority."""
    directory.mkdir()
    CertificateAuthority(directory).issue_certificate([], directory)
    return create_server_context(directory), create_client_context(directory)


@pytest.fixture(params=["plaintext", "tls"])
async def peer(request, tmp_path):
    uses_tls = request.param == "tls"
    server_tls, client_tls = create_tls_contexts(tmp_path / "tls") if uses_tls else (None, None)
    peer = SimpleNamespace(
        credentials=build_credentials("cluster"), token="cluster", blocked=asyncio.Event()
    )

    async def echo_payload(request):
        return request.payload

    async def refuse_request(request):
        raise StaleEpochError("epoch=3")

    async def block_forever(request):
        peer.blocked.set()
        await asyncio.Event().wait()

    dispatcher = Dispatcher()
    dispatcher.register(Echo, echo_payload)
    dispatcher.register(Refuse, refuse_request)
    dispatcher.register(Block, block_forever)
    peer.server = RpcServer(dispatcher, lambda: peer.credentials)
    peer.port = await peer.server.listen("127.0.0.1", 0, server_tls)
    peer.server_tls, peer.client_tls = server_tls, client_tls
    network = TcpNetwork(lambda: peer.token, client_tls)
    peer.call = lambda request, timeout=30: network.call(f"127.0.0.1:{peer.port}", request, timeout)
    yield peer
    network.close()
    peer.server.close()


async def test_concurrent_calls_receive_their_own_replies(peer):
    payloads = [bytes([index]) * size for index, size in enumerate([0, 5 << 20, 1, 70_000, 3])]
    assert await asyncio.gather(*(peer.call(Echo(payload)) for payload in payloads)) == payloads


async def test_handler_error_keeps_its_type_and_message(peer):
    with pytest.raises(StaleEpochError, match="epoch=3"):
        await peer.call(Refuse())


async def test_unsent_request_is_distinguished_from_unknown_outcome(peer):
    sent = peer.call(Block())
    await peer.blocked.wait()
    with pytest.raises(OutcomeUnknownError):
        await peer.call(Block(), timeout=0.01)
    peer.server.close()
    with pytest.raises(OutcomeUnknownError):
        await sent
    with pytest.raises(UnreachableError):
        await peer.call(Echo(b""))


async def test_request_that_times_out_behind_a_full_socket_is_never_sent(peer):
    await peer.call(Echo(b""))
    (connection,) = peer.server.connections
    connection.transport.pause_reading()
    large = peer.call(Echo(bytes(32 << 20)))
    await asyncio.sleep(0.01)
    with pytest.raises(OutcomeUnknownError):
        await peer.call(Block(), timeout=0.01)
    later = peer.call(Echo(b"later"))
    connection.transport.resume_reading()
    assert (len(await large), await later) == (32 << 20, b"later")
    assert not peer.blocked.is_set()


async def test_invalid_token_is_refused(peer):
    peer.token = "admin"
    with pytest.raises(UnreachableError, match="token is not valid"):
        await peer.call(Echo(b""))


async def test_data_token_reaches_only_data_methods(peer):
    peer.token = "data"
    assert await peer.call(Echo(b"row")) == b"row"
    with pytest.raises(UnauthorizedError):
        await peer.call(Refuse())


async def test_revocation_and_rotation_apply_to_an_open_connection(peer):
    await peer.call(Echo(b""))
    peer.credentials = build_credentials("rotated")
    with pytest.raises(UnauthorizedError):
        await peer.call(Echo(b""))
    peer.token = "rotated"
    assert await peer.call(Echo(b"row")) == b"row"


@pytest.mark.parametrize("version", [3, 99])
async def test_unsupported_version_is_refused_with_both_versions(peer, monkeypatch, version):
    monkeypatch.setattr(client, "PROTOCOL_VERSION", version)
    with pytest.raises(UnreachableError, match=f"version {version} is not supported.*version 5"):
        await peer.call(Echo(b""))


async def test_unknown_method_is_refused(peer):
    with pytest.raises(UnsupportedVersionError, match="Unregistered"):
        await peer.call(Unregistered())


async def test_connection_limit_is_enforced(peer, monkeypatch):
    monkeypatch.setattr(server, "MAX_CONNECTIONS", 0)
    with pytest.raises(UnreachableError):
        await peer.call(Echo(b""))


async def test_oversized_frame_is_refused_by_sender_and_receiver(peer):
    with pytest.raises(InvalidRequestError, match="exceeds"):
        await peer.call(Echo(bytes(MAX_FRAME_BYTES + 1)))
    reader, writer = await asyncio.open_connection("127.0.0.1", peer.port, ssl=peer.client_tls)
    writer.write(struct.pack("<IQQB", MAX_FRAME_BYTES + 1, 0, 0, 0))
    assert b"exceeds limit" in await reader.read()
    writer.close()


@pytest.mark.parametrize("peer", ["tls"], indirect=True)
async def test_certificate_of_another_authority_is_refused(peer, tmp_path):
    _, other_tls = create_tls_contexts(tmp_path / "other")
    network = TcpNetwork(lambda: peer.token, other_tls)
    with pytest.raises(UnreachableError, match="certificate verify failed"):
        await network.call(f"127.0.0.1:{peer.port}", Echo(b""), 30)


@pytest.mark.parametrize("peer", ["tls"], indirect=True)
async def test_certificate_of_another_address_is_refused(peer):
    peer.server.close()
    port = await peer.server.listen("127.0.0.2", 0, peer.server_tls)
    network = TcpNetwork(lambda: peer.token, peer.client_tls)
    with pytest.raises(UnreachableError, match="address mismatch"):
        await network.call(f"127.0.0.2:{port}", Echo(b""), 30)


@pytest.mark.parametrize("peer", ["tls"], indirect=True)
async def test_plaintext_client_of_tls_server_is_disconnected(peer):
    network = TcpNetwork(lambda: peer.token)
    with pytest.raises(UnreachableError, match=r"connection (closed|lost)"):
        await network.call(f"127.0.0.1:{peer.port}", Echo(b""), 30)


@pytest.mark.parametrize("peer", ["tls"], indirect=True)
async def test_oversized_handshake_closes_the_connection(peer, monkeypatch):
    monkeypatch.setattr(tls_transport, "MAX_HANDSHAKE_BYTES", 10)
    with pytest.raises(UnreachableError, match=r"connection (closed|lost)"):
        await peer.call(Echo(b""))


async def test_waiting_connections_are_accepted_in_one_loop_iteration(peer):
    with contextlib.ExitStack() as sockets:
        for _ in range(ACCEPT_BATCH_SIZE):
            sockets.enter_context(socket.create_connection(("127.0.0.1", peer.port)))
        while not peer.server.connections:
            await asyncio.sleep(0)
        assert len(peer.server.connections) == ACCEPT_BATCH_SIZE


async def test_no_connection_is_accepted_while_the_handshake_queue_is_full(peer, monkeypatch):
    monkeypatch.setattr(tls_transport, "MAX_QUEUED_HANDSHAKE_STEPS", 0)
    with pytest.raises(UnreachableError):
        await peer.call(Echo(b""), timeout=0.1)
    assert not peer.server.connections
    monkeypatch.undo()
    assert await peer.call(Echo(b"row")) == b"row"


async def test_server_accepts_again_after_running_out_of_descriptors(peer, monkeypatch):
    def fail_once(_):
        monkeypatch.undo()
        raise OSError(errno.EMFILE, "Too many open files")

    monkeypatch.setattr(socket.socket, "accept", fail_once)
    assert await peer.call(Echo(b"row")) == b"row"


class FrameCollector(FrameProtocol):
    def __init__(self):
        super().__init__(MAX_FRAME_BYTES)
        self.frames, self.errors = [], []
        self.connection_made(Mock(is_closing=lambda: bool(self.errors)))

    def receive_frame(self, request_id, label, body):
        self.frames.append((request_id, label, bytes(body)))

    def reject_stream(self, error):
        self.errors.append(error)


@given(st.lists(st.binary(max_size=50), min_size=1, max_size=5), st.integers(1, 90), st.data())
def test_truncated_or_corrupt_stream_yields_exactly_the_intact_prefix(payloads, chunk_size, data):
    stream, frames_by_end = bytearray(), {}
    for index, payload in enumerate(payloads):
        header, body = encode_frame(index, "Echo", payload)
        stream += header + body
        frames_by_end[len(stream)] = (index, "Echo", body)
    offset = data.draw(st.integers(0, len(stream)))
    if offset < len(stream) and data.draw(st.booleans()):
        stream[offset] ^= data.draw(st.integers(1, 255))
    else:
        del stream[offset:]
    collector = FrameCollector()
    for start in range(0, len(stream), chunk_size):
        collector.data_received(bytes(stream[start : start + chunk_size]))
    assert collector.frames == [frame for end, frame in frames_by_end.items() if end <= offset]
