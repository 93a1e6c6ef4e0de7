"""Copies the state of sequences, which neither snapshots nor the change stream cover."""

from collections.abc import Mapping

from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.postgres.transfer.messages import Evaluate
from tenantshift.postgres.transfer.reader import RELATION_BATCH_SIZE, QueryGroup, SourceReader
from tenantshift.postgres.transfer.sender import StepSender

# An extension's script may have advanced its sequences, so their initial state is unknown.
_INITIAL_STATES_QUERY = """
SELECT format('%I.%I', nspname, relname), CASE WHEN seqrelid NOT IN (
    SELECT objid FROM pg_depend WHERE classid = 'pg_class'::regclass AND deptype = 'e'
) THEN format('%s, %L', seqstart, false) END
FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid JOIN pg_namespace n ON n.oid = relnamespace
WHERE relpersistence <> 't'
"""


def _build_state_query(source: str) -> str:
    return f"SELECT pg_catalog.format('%s, %L', last_value, is_called) FROM {source}"


class SequenceCopier:
    def __init__(self, session: SqlSession, reader: SourceReader, sender: StepSender) -> None:
        self._session = session
        self._reader = reader
        self._sender = sender
        self._target_states: dict[str, str | None] = {}
        self.state_queries = QueryGroup({}, "text")

    async def read_initial_states(self) -> None:
        self._target_states = dict(await self._session.fetch_rows(_INITIAL_STATES_QUERY))
        sources = {name: self._reader.get_source(name) for name in self._target_states}
        self.state_queries = QueryGroup(
            {name: _build_state_query(source) for name, source in sources.items()}, "text"
        )

    async def send_changes(self, values: Mapping[str, bytes]) -> None:
        """`values` has the results of `state_queries`."""
        known = self._target_states
        states = {name: values[name].decode() for name in known}
        changed = [name for name, state in states.items() if state != known[name]]
        known.update(states)
        for start in range(0, len(changed), RELATION_BATCH_SIZE):
            names = changed[start : start + RELATION_BATCH_SIZE]
            subject = f"one of the sequences {names[0]} to {names[-1]}"
            calls = ", ".join(f"setval({quote_literal(name)}, {states[name]})" for name in names)
            reads = ", ".join(f"({_build_state_query(name)})" for name in names)
            query = f"SELECT array_to_string(ARRAY[{reads}], ';') FROM (SELECT {calls}) calls"
            await self._sender.add_step(Evaluate(subject, query))
            self._sender.expect_result(subject, ";".join(states[name] for name in names))
