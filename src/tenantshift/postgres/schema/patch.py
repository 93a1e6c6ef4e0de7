"""Turns a copy of one schema into a similar one, with few statements.

Each object whose entries differ is dropped, with whatever names it, and created from the entries of
the new schema. Dependencies are read from the text, in which pg_dump qualifies every name. So the
result must be verified: an unnoticed dependency leaves an object missing, or fails a statement.
"""

import re
from collections import defaultdict
from typing import NamedTuple

from tenantshift.postgres.schema.definition import RestoreEntry
from tenantshift.postgres.schema.script import (
    IDENTIFIER,
    QUALIFIED_NAME,
    STATEMENT_PREFIX,
    find_index_name,
    has_storage_setting,
    split_script,
)

_NAME = QUALIFIED_NAME.pattern
_STATEMENT_START = re.compile(
    STATEMENT_PREFIX + rb"(?:SET search_path = [^\n]*;%s)?" % STATEMENT_PREFIX
)
_CREATION = re.compile(
    rb"CREATE (?:UNLOGGED )?(TABLE|FOREIGN TABLE|VIEW|MATERIALIZED VIEW|SEQUENCE|TYPE|DOMAIN"
    rb"|FUNCTION|PROCEDURE) (%s)" % _NAME
)
_ROUTINE_OWNER = re.compile(
    STATEMENT_PREFIX + rb"ALTER (?:FUNCTION|PROCEDURE) (.*) OWNER TO %s;" % IDENTIFIER, re.DOTALL
)
# Dropping the other object of such a statement also drops this one.
_ATTACHMENT = re.compile(rb"(?:^ALTER SEQUENCE|SEQUENCE NAME|ATTACH PARTITION) (%s)" % _NAME)
_TABLE_ATTACHMENT = re.compile(STATEMENT_PREFIX + rb"ALTER TABLE ONLY %s ATTACH " % _NAME)
_INDEX_ATTACHMENT = re.compile(STATEMENT_PREFIX + rb"ALTER INDEX %s ATTACH " % _NAME)
# An OID inside an array, record or domain constant has no dependency, and no plain name.
# Such a constant needs a use of its type other than the cast of a scalar literal.
_OID_TYPE = rb'"reg(?:class|type|proc|procedure|oper|operator)"'
_OID_CONTAINER = re.compile(rb"(?<!'::)%s|%s\[" % (_OID_TYPE, _OID_TYPE))
_LITERAL_CAST = re.compile(rb"'::%s" % _NAME)
# A partition's bound has no cast, and a range's multirange has another name.
_HIDDEN_CONSTANT = re.compile(rb"'::%s\[|PARTITION BY | AS RANGE " % _OID_TYPE)


class _Statement(NamedTuple):
    entry: RestoreEntry
    text: bytes  # from the entry's first statement
    dependent_names: list[bytes]  # of the objects that do not outlive the entry's effect


class Patch(NamedTuple):
    preamble: bytes  # the session's settings
    guards: bytes  # make the existing functions inactive, and must run exactly once
    script: bytes
    names: set[bytes]  # of the objects that `script` can alter, among others
    added_count: int  # of entries


class PatchBase:
    """The entries of a template, indexed by the names in them."""

    def __init__(self, entries: list[RestoreEntry]) -> None:
        self._statements = list(map(_parse_entry, entries[1:-1]))
        self._has_storage_setting = any(has_storage_setting(entry.script) for entry in entries)
        self._users = defaultdict[bytes, list[_Statement]](list)
        self._droppable_names: dict[bytes, bytes] = {}  # An index stands for its table.
        for statement in self._statements:
            names = QUALIFIED_NAME.findall(statement.text)
            for name in set(names):
                self._users[name].append(statement)
            if names and statement.dependent_names:
                for name in statement.dependent_names:
                    self._droppable_names.setdefault(name, names[0])

    def build_patch(self, entries: list[RestoreEntry]) -> Patch | None:
        """Return what turns a copy into `entries`, or None if that needs a restore."""
        new_digests = {entry.digest for entry in entries}
        subjects = [
            self._find_subject(s) for s in self._statements if s.entry.digest not in new_digests
        ]
        if None in subjects or self._has_storage_setting:
            return None
        dropped = self._find_dependents({name for name in subjects if name})
        if dropped and self._has_oid_constant():
            return None
        kept = [s.entry for s in self._statements if s.entry.digest not in dropped]
        kept_digests = {entry.digest for entry in kept}
        added = [entry.script for entry in entries[1:-1] if entry.digest not in kept_digests]
        # An extension's script expects a schema without other objects.
        if any(b"CREATE EXTENSION" in script or has_storage_setting(script) for script in added):
            return None
        script = b"".join([*map(_build_drop, dropped.values()), *_delay_attachments(added)])
        return Patch(
            entries[0].script,
            b"".join(statement.entry.guard for statement in self._statements),
            script + entries[-1].script,
            set(QUALIFIED_NAME.findall(script)),
            len(added),
        )

    def _has_oid_constant(self) -> bool:
        """Return whether a constant may contain an OID that no dependency records."""
        users = [s for s in self._statements if _OID_CONTAINER.search(s.text)]
        names = {name for statement in users for name in statement.dependent_names}
        containers = [*users, *self._find_dependents(names).values()]
        casts = {b"'::" + name for statement in containers for name in statement.dependent_names}
        return any(
            _HIDDEN_CONSTANT.search(s.text) or not casts.isdisjoint(_LITERAL_CAST.findall(s.text))
            for s in containers
        )

    def _find_subject(self, statement: _Statement) -> bytes | None:
        """Return the name of an object whose removal undoes `statement`."""
        names = [*_ATTACHMENT.findall(statement.text), *QUALIFIED_NAME.findall(statement.text)]
        return next(filter(None, map(self._droppable_names.get, names)), None)

    def _find_dependents(self, names: set[bytes]) -> dict[bytes, _Statement]:
        """Return, by digest, the statements whose effects end when `names` are dropped."""
        dependents: dict[bytes, _Statement] = {}
        remaining_names = sorted(names)
        while remaining_names:
            for statement in self._users.get(remaining_names.pop(), ()):
                if statement.entry.digest not in dependents:
                    dependents[statement.entry.digest] = statement
                    remaining_names += statement.dependent_names
        return dependents


def _parse_entry(entry: RestoreEntry) -> _Statement:
    start = _STATEMENT_START.match(entry.script)
    text = entry.script[start.end() if start else 0 :]
    if creation := _CREATION.match(text):
        return _Statement(entry, text, [creation[2]])
    if index_name := find_index_name(text):
        return _Statement(entry, text, [index_name])
    return _Statement(entry, text, _ATTACHMENT.findall(text) if text.startswith(b"ALTER ") else [])


def _delay_attachments(scripts: list[bytes]) -> list[bytes]:
    """Attach partitions after their indexes exist. An indexed parent would otherwise add some."""
    end = next((i for i, script in enumerate(scripts) if _INDEX_ATTACHMENT.match(script)), 0)
    earlier = sorted(scripts[:end], key=lambda script: bool(_TABLE_ATTACHMENT.match(script)))
    return earlier + scripts[end:]


def _build_drop(statement: _Statement) -> bytes:
    """A routine's signature comes from a whole statement, never from the text of its body."""
    creation = _CREATION.match(statement.text)
    if creation is None:
        return b""
    kind, name = creation.groups()
    if kind in (b"FUNCTION", b"PROCEDURE"):
        owners = filter(None, map(_ROUTINE_OWNER.fullmatch, split_script(statement.text)))
        name = next((owner[1] for owner in owners), name)
    return b"\nDROP %s IF EXISTS %s CASCADE;" % (kind, name)
