"""Finds statements, keywords and comments in SQL text, by PostgreSQL's lexical rules."""

import itertools
import re
from collections.abc import Iterator

_IDENTIFIER = rb'(?:"(?:[^"]|"")++"|[\w\x80-\xff][\w$\x80-\xff]*+)'

_match_token = re.compile(
    rb"(?P<space>\s+|--[^\n\r]*)|(?P<comment>/\*)|(?P<dollar>\$(?:[A-Za-z_\x80-\xff][\w\x80-\xff]*)?\$)"
    rb"|[eE]'(?:[^'\\]|\\.|'')*+'|'(?:[^']|'')*+'|%s|." % _IDENTIFIER,
    re.DOTALL,
).match
_match_plain_string = re.compile(rb"\$|'[^\\]*+$").match
_find_comment_delimiters = re.compile(rb"/\*|\*/").finditer


def _skip_comment(text: bytes, start: int) -> int:
    depth = 0
    for delimiter in _find_comment_delimiters(text, start):
        depth += 1 if delimiter[0] == b"/*" else -1
        if not depth:
            return delimiter.end()
    return len(text)


def _read_tokens(text: bytes) -> Iterator[tuple[int, bytes]]:
    """Yield the offset and the text of each token. Only `E''` strings have backslash escapes."""
    offset = 0
    while match := _match_token(text, offset):
        start, offset = match.span()
        if match.lastgroup == "comment":
            offset = _skip_comment(text, start)
        elif match.lastgroup != "space":
            if match.lastgroup == "dollar":
                end = text.find(match[0], offset)
                offset = len(text) if end < 0 else end + len(match[0])
            yield start, text[start:offset]


def _split_statements(text: bytes) -> Iterator[tuple[list[tuple[int, bytes]], int]]:
    """Yield the tokens outside parentheses, and the end offset, of each statement."""
    tokens: list[tuple[int, bytes]] = []
    depth = 0
    for offset, token in _read_tokens(text):
        depth += (token == b"(") - (token == b")")
        if token == b";" and not depth:
            yield tokens, offset
            tokens = []
        elif not depth and token != b")":
            tokens.append((offset, token))
    yield tokens, len(text)


def list_statement_texts(text: bytes) -> list[bytes]:
    return [text[tokens[0][0] : end] for tokens, end in _split_statements(text) if tokens]


def _normalize_identifier(token: bytes) -> bytes:
    return token[1:-1].replace(b'""', b'"') if token.startswith(b'"') else token.lower()


def find_prepared_query(text: bytes, name: bytes) -> bytes | None:
    """Return the query of the `PREPARE` of `name` in `text`, or None unless it has exactly one."""
    queries = [
        text[tokens[2][0] + len(b"as") : end]
        for tokens, end in _split_statements(text)
        if [_normalize_identifier(token) for _, token in tokens[:3]] == [b"prepare", name, b"as"]
    ]
    return queries[0] if len(queries) == 1 else None


def remove_comments(text: bytes) -> bytes:
    parts: list[bytes] = []
    end = 0
    for offset, token in _read_tokens(text):
        parts += b" " * (offset > end), token
        end = offset + len(token)
    return b"".join(parts)


def find_keyword_ends(text: bytes, keyword: bytes) -> list[int]:
    """Return the offset after each `keyword` that is outside strings and comments."""
    return [offset + len(token) for offset, token in _read_tokens(text) if token == keyword]


def list_block_bodies(text: bytes) -> Iterator[tuple[bytes | None, bool]]:
    """Yield the body of each `DO` and function in lowercase `text`, and whether others can call it.

    A body is None if it has escapes, or is a `DO` in another language.
    """
    for tokens, _ in _split_statements(text):
        words = [token for _, token in tokens]
        if words[:1] == [b"do"]:
            rest = [
                word for word in words[1:] if word.strip(b"'\"") not in (b"language", b"plpgsql")
            ]
            is_plain = len(rest) == 1 and _match_plain_string(rest[0])
            yield unquote_string(rest[0]) if is_plain else None, False
        elif words[:1] == [b"create"] and {b"function", b"procedure"} & {*words[1:4]}:
            for keyword, body in itertools.pairwise(words):
                if keyword == b"as" and body.endswith((b"'", b"$")):
                    is_shared = b"pg_temp" not in words[:5]
                    yield unquote_string(body) if _match_plain_string(body) else None, is_shared


def unquote_string(literal: bytes) -> bytes:
    """Return the value of a dollar-quoted string, or of a quoted one without backslashes."""
    if literal.startswith(b"'"):
        return literal[1:-1].replace(b"''", b"'")
    tag_length = literal.find(b"$", 1) + 1
    return literal[tag_length:-tag_length]
