"""Copies large objects through their functions, if an agent cannot use their catalogs.

Nothing shows which of them have changed, so each round reads them all.
"""

import msgspec
from msgspec import Struct

from tenantshift.concurrency.batching import split_batches
from tenantshift.postgres.schema.privileges import Grant, build_grant_statements, build_grants_query
from tenantshift.postgres.sql.binary_copy import fetch_fields, format_copy_out
from tenantshift.postgres.sql.quoting import quote_identifier, quote_literal
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.postgres.transfer.messages import Evaluate, Execute
from tenantshift.postgres.transfer.sender import StepSender, check_result

CHUNK_BYTES = 1 << 20
OBJECTS_PER_STEP = 200

_SUBJECT = "the large objects"
_STATES_QUERY = f"""
SELECT coalesce(json_object_agg(oid, json_build_array(
    content.hash, content.size, pg_get_userbyid(lomowner), obj_description(oid, 'pg_largeobject'),
    CASE WHEN lomacl IS NOT NULL THEN {build_grants_query("lomacl")} END)), '{{}}')::text
FROM pg_largeobject_metadata m, LATERAL (
    WITH RECURSIVE chunks(size, hash, is_last) AS (
        SELECT 0::int8, ''::bytea, false
        UNION ALL SELECT size + length(data), sha256(hash || data), length(data) < {CHUNK_BYTES}
        FROM chunks, LATERAL (SELECT lo_get(m.oid, size, {CHUNK_BYTES}) WHERE NOT is_last) c(data))
    SELECT size, encode(hash, 'hex') AS hash FROM chunks WHERE is_last) content
"""


class _ObjectState(Struct, frozen=True, array_like=True):
    hash: str
    size_bytes: int
    owner: str
    comment: str | None
    grants: list[Grant] | None


def _decode_states(text: str) -> dict[int, _ObjectState]:
    return msgspec.json.decode(text, type=dict[int, _ObjectState])


def _build_properties(oid: int, state: _ObjectState) -> list[str]:
    target = f"LARGE OBJECT {oid}"
    return [
        f"ALTER {target} OWNER TO {quote_identifier(state.owner)}",
        f"COMMENT ON {target} IS {quote_literal(state.comment)}",
        *(
            []
            if state.grants is None
            else build_grant_statements(target, state.owner, state.grants)
        ),
    ]


class LargeObjectCopier:
    """`session` has the rounds' snapshots."""

    def __init__(self, session: SqlSession, sender: StepSender, is_target_empty: bool) -> None:
        self._session = session
        self._sender = sender
        self._target_states: dict[int, _ObjectState] | None = {} if is_target_empty else None

    async def send_changes(self) -> None:
        """This can verify the sender's results."""
        if (known := self._target_states) is None:
            known = await self._read_target_states("true")
        states = self._target_states = _decode_states(
            await self._session.fetch_value(_STATES_QUERY)
        )
        outdated = [oid for oid in known if known[oid] != states.get(oid)]
        for oids in split_batches(outdated, OBJECTS_PER_STEP):
            await self._add_statements([f"SELECT lo_unlink({oid}::oid)" for oid in oids])
        changed = [oid for oid in states if states[oid] != known.get(oid)]
        for oids in split_batches(changed, OBJECTS_PER_STEP):
            await self._send_objects({oid: states[oid] for oid in oids})

    async def _send_objects(self, states: dict[int, _ObjectState]) -> None:
        await self._add_statements([f"SELECT lo_create({oid}::oid)" for oid in states])
        chunks = [
            (oid, offset, min(CHUNK_BYTES, state.size_bytes - offset))
            for oid, state in states.items()
            for offset in range(0, state.size_bytes, CHUNK_BYTES)
        ]
        for batch in split_batches(chunks, CHUNK_BYTES, lambda chunk: chunk[2]):
            reads = (format_copy_out(f"SELECT lo_get({o}::oid, {s}, {n})") for o, s, n in batch)
            rows = await fetch_fields(self._session, *reads)
            await self._add_statements(
                [
                    f"SELECT lo_put({oid}::oid, {offset}, '\\x{data.hex()}')"
                    for (oid, offset, _), (data,) in zip(batch, rows, strict=True)
                ]
            )
        await self._add_statements([s for item in states.items() for s in _build_properties(*item)])
        actual = await self._read_target_states(f"oid = ANY('{{{','.join(map(str, states))}}}')")
        for oid, state in states.items():
            check_result(f"large object {oid}", repr(actual.get(oid)), repr(state))

    async def _add_statements(self, statements: list[str]) -> None:
        script = ";".join(statements)
        await self._sender.add_step(Execute(_SUBJECT, script), len(script))

    async def _read_target_states(self, condition: str) -> dict[int, _ObjectState]:
        await self._sender.add_step(Evaluate(_SUBJECT, f"{_STATES_QUERY} WHERE {condition}"))
        self._sender.expect_result(_SUBJECT, None)
        return _decode_states((await self._sender.verify_results())[_SUBJECT])
