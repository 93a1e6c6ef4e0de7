"""The RPC wire format.

A frame is a header (body length, XXH3, request ID, label length), an ASCII label and a
MessagePack body. The checksum covers everything after itself. A request's label is its method.
A reply's label is empty, or an error code with the message as its body. The first request of a
connection is `Hello`, whose encoding is the same in every protocol version.
"""

import asyncio
import struct
from typing import cast

import msgspec
from xxhash import xxh3_64_intdigest

from tenantshift.protocol.errors import InvalidRequestError

PROTOCOL_VERSION = 5
MAX_FRAME_BYTES = 64 << 20
CONNECTION_REQUEST_ID = 0
"""The ID of `Hello`, and of errors that end the connection."""

_PREFIX = struct.Struct("<IQ")
_CHECKED_HEADER = struct.Struct("<QB")
_HEADER = struct.Struct("<IQQB")
_encode = msgspec.msgpack.Encoder().encode


class Hello(msgspec.Struct, frozen=True):
    version: int
    token: str


def _compute_checksum(header: bytes | memoryview, body: bytes | memoryview) -> int:
    return xxh3_64_intdigest(body, xxh3_64_intdigest(header))


def encode_frame(request_id: int, label: str, message: object) -> tuple[bytes, bytes]:
    """Return the header with the label, and the body."""
    body = _encode(message)
    if len(body) > MAX_FRAME_BYTES:
        raise InvalidRequestError(f"frame of {len(body)} bytes exceeds limit={MAX_FRAME_BYTES}")
    header = _CHECKED_HEADER.pack(request_id, len(label)) + label.encode()
    return _PREFIX.pack(len(body), _compute_checksum(header, body)) + header, body


class FrameProtocol(asyncio.Protocol):
    """Splits a byte stream into verified frames."""

    transport: asyncio.Transport

    def __init__(self, max_frame_bytes: int) -> None:
        self.max_frame_bytes = max_frame_bytes
        self._chunks: list[bytes] = []
        self._missing_bytes = 0
        self._outgoing: list[bytes] = []

    def send_frame(self, frame: tuple[bytes, bytes]) -> None:
        """The frames of one event loop iteration share one system call."""
        if not self._outgoing:
            asyncio.get_running_loop().call_soon(self.flush_frames)
        self._outgoing += frame

    def flush_frames(self) -> None:
        outgoing, self._outgoing = self._outgoing, []
        if outgoing and not self.transport.is_closing():
            self.transport.writelines(outgoing)

    def receive_frame(self, request_id: int, label: str, body: memoryview) -> None:
        raise NotImplementedError

    def reject_stream(self, error: InvalidRequestError) -> None:
        """Close the connection, whose remaining bytes cannot be interpreted."""
        raise NotImplementedError

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        if self._chunks:
            self._chunks.append(data)
            self._missing_bytes -= len(data)
            if self._missing_bytes > 0:
                return
            data = b"".join(self._chunks)
            self._chunks.clear()
        view, offset = memoryview(data), 0
        while offset < len(data) and not self.transport.is_closing():
            end = self._consume_frame(view, offset)
            if end > len(data):
                self._chunks.append(data[offset:])
                self._missing_bytes = end - len(data)
            offset = end

    def _consume_frame(self, view: memoryview, offset: int) -> int:
        """Deliver the frame at `offset` if it is complete. Return the least offset of its end."""
        label_start = offset + _HEADER.size
        if label_start > len(view):
            return label_start
        body_bytes, checksum, request_id, label_bytes = _HEADER.unpack_from(view, offset)
        body_start = label_start + label_bytes
        end: int = body_start + body_bytes
        if body_bytes > self.max_frame_bytes:
            problem = f"frame of {body_bytes} bytes exceeds limit={self.max_frame_bytes}"
        elif end > len(view):
            return end
        elif (
            _compute_checksum(view[offset + _PREFIX.size : body_start], view[body_start:end])
            != checksum
        ):
            problem = "frame checksum mismatch"
        else:
            label = str(view[label_start:body_start], "latin-1")
            self.receive_frame(request_id, label, view[body_start:end])
            return end
        self.reject_stream(InvalidRequestError(problem))
        return len(view)
