"""Message types, limits and encodings of PostgreSQL's wire protocol 3.0."""

import struct
from collections.abc import Mapping, Sequence
from enum import IntEnum

from tenantshift.gateway.data.errors import BackendError, ProtocolError

PROTOCOL_VERSION = 3 << 16
CANCEL_REQUEST_CODE, SSL_REQUEST_CODE, GSS_REQUEST_CODE = 80877102, 80877103, 80877104
HEADER_BYTES = 5
MAX_NAME_BYTES = 63
MAX_SMALL_MESSAGE_BYTES = 10_000
MAX_LARGE_MESSAGE_BYTES = (1 << 30) - 2
"""This limit and the previous one are PostgreSQL's. Large messages are streamed."""

# The types are plain integers, because an enum member's lookup would double the cost of a message.
QUERY, FUNCTION_CALL, PARSE, BIND, DESCRIBE, EXECUTE, CLOSE, FLUSH, SYNC = b"QFPBDECHS"
COPY_DATA, COPY_DONE, COPY_FAIL, PASSWORD, TERMINATE = b"dcfpX"
AUTHENTICATION, BACKEND_KEY, NEGOTIATE_VERSION, PARAMETER_STATUS, READY_FOR_QUERY = b"RKvSZ"
PARSE_COMPLETE, BIND_COMPLETE, CLOSE_COMPLETE, COMMAND_COMPLETE, COPY_IN_RESPONSE = b"123CG"
PARAMETER_DESCRIPTION, ROW_DESCRIPTION, NO_DATA, DATA_ROW = b"tTnD"
ERROR_RESPONSE, NOTICE_RESPONSE, NOTIFICATION = b"ENA"
STATUS_IDLE, STATUS_FAILED = b"IE"
OWN_STATEMENT = b"tenantshift gateway"
"""The name of a statement that the gateway prepares for itself."""

MAX_REQUEST_LENGTHS = tuple(
    MAX_LARGE_MESSAGE_BYTES
    if kind in (QUERY, FUNCTION_CALL, PARSE, BIND, COPY_DATA)
    else MAX_SMALL_MESSAGE_BYTES
    if kind in (DESCRIBE, EXECUTE, CLOSE, FLUSH, SYNC, COPY_DONE, COPY_FAIL, TERMINATE)
    else 0
    for kind in range(256)
)
"""The maximum length field of a client's message, by type. 0: the type is invalid."""

_HEADER = struct.Struct("!BI")
unpack_header = _HEADER.unpack_from
pack_integer = struct.Struct("!I").pack


class AuthenticationCode(IntEnum):
    OK = 0
    CLEARTEXT = 3
    MD5 = 5
    SASL = 10
    SASL_CONTINUE = 11
    SASL_FINAL = 12


def build_message(kind: int, body: bytes = b"") -> bytes:
    return _HEADER.pack(kind, len(body) + 4) + body


def build_packet(code: int, body: bytes = b"") -> bytes:
    """Return a message without a type, which is the first on a connection."""
    return pack_integer(len(body) + 8) + pack_integer(code) + body


def build_startup_packet(parameters: Mapping[bytes, bytes]) -> bytes:
    fields = b"".join(b"%s\0%s\0" % item for item in parameters.items())
    return build_packet(PROTOCOL_VERSION, fields + b"\0")


def build_authentication(code: AuthenticationCode, body: bytes = b"") -> bytes:
    return build_message(AUTHENTICATION, pack_integer(code) + body)


def build_error(severity: str, sqlstate: str, message: str, routine: str = "") -> bytes:
    text, routine_field = message.replace("\0", ""), routine and f"R{routine}\0"
    body = f"S{severity}\0V{severity}\0C{sqlstate}\0M{text}\0{routine_field}\0"
    return build_message(ERROR_RESPONSE, body.encode(errors="replace"))


def pack_type_oids(oids: Sequence[int]) -> bytes:
    return struct.pack(f"!H{len(oids)}I", len(oids), *oids)


def build_parse(name: bytes, query: bytes, types: bytes = bytes(2)) -> bytes:
    return build_message(PARSE, b"%s\0%s\0%s" % (name, query, types))


def build_describe(name: bytes) -> bytes:
    return build_message(DESCRIBE, b"S%s\0" % name)


def build_close(name: bytes) -> bytes:
    return build_message(CLOSE, b"S%s\0" % name)


def build_own_statement(query: bytes, *parameters: bytes) -> bytes:
    """Return messages that run `query`. Unlike a Query, they keep the unnamed statement."""
    values = b"".join(pack_integer(len(value)) + value for value in parameters)
    bind = b"\0%s\0\0\0%s%s\0\0" % (OWN_STATEMENT, len(parameters).to_bytes(2), values)
    definition = build_close(OWN_STATEMENT) + build_parse(OWN_STATEMENT, query)
    return definition + build_message(BIND, bind) + build_message(EXECUTE, bytes(5))


def finish_own_batch(messages: bytes) -> bytes:
    return messages + build_close(OWN_STATEMENT) + SYNC_MESSAGE


def parse_data_row(body: bytes) -> list[bytes]:
    """Return the values, with an empty one for each null."""
    values, offset = [], 2
    while offset < len(body):
        end = offset + 4 + max(0, int.from_bytes(body[offset : offset + 4], signed=True))
        values.append(body[offset + 4 : end])
        offset = end
    return values


def build_parameter_status(name: bytes, value: bytes) -> bytes:
    return build_message(PARAMETER_STATUS, b"%s\0%s\0" % (name, value))


def parse_parameter_status(body: bytes) -> tuple[bytes, bytes]:
    name, _, value = body[:-1].partition(b"\0")
    return name, value


def parse_error(body: bytes) -> BackendError:
    fields = {field[:1]: field[1:].decode(errors="replace") for field in body.split(b"\0")}
    return BackendError(fields.get(b"C", ""), fields.get(b"M", ""))


def parse_startup_parameters(body: bytes) -> dict[bytes, bytes]:
    """Parse the part of a startup packet that follows the protocol version."""
    fields = body.split(b"\0")
    names, values = fields[:-2:2], fields[1:-2:2]
    if fields[-2:] != [b"", b""] or len(names) != len(values) or not all(names):
        raise ProtocolError("invalid startup packet layout")
    return dict(zip(names, values, strict=True))


def read_string(data: bytes, start: int, end: int) -> bytes:
    """Return the null-terminated string at `start`, which must end before `end`."""
    index = data.find(0, start, end)
    if index < 0:
        raise ProtocolError("invalid string in message")
    return data[start:index]


READY_WHILE_IDLE = build_message(READY_FOR_QUERY, b"I")
SYNC_MESSAGE = build_message(SYNC)
