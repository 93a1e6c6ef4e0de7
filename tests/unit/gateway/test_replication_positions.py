import struct

import pytest

from tenantshift.gateway.data.errors import FatalError
from tenantshift.gateway.data.replication.commands import parse_start_command
from tenantshift.gateway.data.replication.positions import PositionMap, StreamTranslator
from tenantshift.protocol.change_feeds import compute_copy_index

OFFSET = 3 << 48


def build_data(payload, lsn=0):
    return struct.pack("!cQQq", b"w", lsn, lsn, 99) + payload


@pytest.mark.parametrize(
    ("layout", "fields"),
    [
        ("!cQqI", (b"B", None, 5, 6)),
        ("!cBQQq", (b"C", 0, None, None, 5)),
        ("!cIBQQq", (b"c", 6, 0, None, None, 5)),
        ("!cII", (b"A", 6, 7)),
        ("!cIIQq", (b"A", 6, 7, None, 5)),
        ("!cBQ2sI", (b"M", 1, None, b"p\0", 0)),
        ("!cQ2s", (b"O", 10, b"o\0")),  # The origin's position is another server's.
        ("!cI12s", (b"I", 6, b"N\0\1t\0\0\0\4text")),
    ],
)
def test_only_the_positions_of_a_pgoutput_message_change(layout, fields):
    """None stands for a position."""

    def build_message(lsn):
        return build_data(struct.pack(layout, *(lsn if f is None else f for f in fields)), lsn)

    translator = StreamTranslator(PositionMap(3), b"pgoutput")
    assert translator.translate_reply(build_message(10)) == build_message(OFFSET + 10)


def test_logical_message_of_a_streamed_transaction_has_an_xid():
    translator = StreamTranslator(PositionMap(3), b"pgoutput")
    translator.translate_reply(build_data(b"S\0\0\0\6\1"))
    message, expected = (build_data(struct.pack("!cIBQ", b"M", 6, 1, n)) for n in (10, OFFSET + 10))
    assert translator.translate_reply(message) == expected


def test_text_of_another_plugin_is_unchanged():
    message = build_data(b"BEGIN 1234567890")
    assert StreamTranslator(PositionMap(3), b"test_decoding").translate_reply(message) == message


def test_earlier_copy_confirms_nothing_on_this_one():
    status = struct.Struct("!cQQQq?")
    request = status.pack(b"r", OFFSET + 10, OFFSET - 1, 10, 99, False)
    translated = StreamTranslator(PositionMap(3), b"pgoutput").translate_request(request)
    assert translated == status.pack(b"r", 10, 0, 0, 99, False)


def test_position_of_a_later_copy_is_refused():
    with pytest.raises(FatalError, match="later copy"):
        PositionMap(2).to_server(OFFSET)


@pytest.mark.parametrize(
    ("first_epoch", "expected"), [(None, 0), ("", 0), ("x", 0), ("5", 0), ("9", 0), ("2", 3)]
)
def test_copy_index(first_epoch, expected):
    assert compute_copy_index(first_epoch, 5) == expected


@pytest.mark.parametrize("slot", [b'"feed"', b"Feed"])
def test_start_command_keeps_its_options(slot):
    start = parse_start_command(b"START_REPLICATION SLOT %s LOGICAL 1/A (\"o\" 'x');" % slot)
    assert start.lsn == (1 << 32) + 10
    assert start.format_query(0) == b'START_REPLICATION SLOT "feed" LOGICAL 0/0 ("o" \'x\');'


@pytest.mark.parametrize(
    "query", [b"\n BASE_BACKUP (LABEL 'x')", b'START_REPLICATION SLOT "a" PHYSICAL 0/1']
)
def test_physical_command_is_refused(query):
    with pytest.raises(FatalError, match="only logical"):
        parse_start_command(query)
