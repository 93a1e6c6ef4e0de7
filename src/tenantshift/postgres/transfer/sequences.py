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


def _build_states_query(names: list[str]) -> str:
    reads = ", ".join(f"({_build_state_query(name)})" for name in names)
    return f"SELECT array_to_string(ARRAY[{reads}], ';')"


def _describe_sequences(names: list[str]) -> str:
    return f"one of the sequences {names[0]} to {names[-1]}"


class SequenceCopier:
    def __init__(self, session: SqlSession, reader: SourceReader, sender: StepSender) -> None:
        self._session = session
        self._reader = reader
        self._sender = sender
        self._target_states: dict[str, str | None] = {}
        self._requested_names: dict[str, list[str]] = {}  # by the subject of their step
        self.state_queries = QueryGroup({}, "text")

    async def read_initial_states(self) -> None:
        self._target_states = dict(await self._session.fetch_schema_rows(_INITIAL_STATES_QUERY))
        sources = {name: self._reader.get_source(name) for name in self._target_states}
        self.state_queries = QueryGroup(
            {name: _build_state_query(source) for name, source in sources.items()}, "text"
        )

    def assume_target_states(self, states: Mapping[str, str]) -> None:
        """Have the next `send_changes` send each sequence that is not in `states`, or differs."""
        self._target_states = {name: states.get(name) for name in self._target_states}

    async def request_target_states(self) -> None:
        """Have the next `send_changes` compare with the target's states, instead of initial ones.

        The sender must not verify any results before then.
        """
        all_names = list(self._target_states)
        for start in range(0, len(all_names), RELATION_BATCH_SIZE):
            names = all_names[start : start + RELATION_BATCH_SIZE]
            subject = _describe_sequences(names)
            self._requested_names[subject] = names
            await self._sender.add_step(Evaluate(subject, _build_states_query(names)))
            self._sender.expect_result(subject, None)

    async def _receive_target_states(self) -> None:
        batches, self._requested_names = self._requested_names, {}
        results = await self._sender.verify_results() if batches else {}
        for subject, names in batches.items():
            self._target_states.update(zip(names, results[subject].split(";"), strict=True))

    async def send_changes(self, values: Mapping[str, bytes]) -> None:
        """`values` has the results of `state_queries`."""
        await self._receive_target_states()
        known = self._target_states
        states = {name: values[name].decode() for name in known if values[name]}
        changed = [name for name, state in states.items() if state != known[name]]
        known.update(states)
        for start in range(0, len(changed), RELATION_BATCH_SIZE):
            names = changed[start : start + RELATION_BATCH_SIZE]
            subject = _describe_sequences(names)
            calls = ", ".join(f"setval({quote_literal(name)}, {states[name]})" for name in names)
            query = f"{_build_states_query(names)} FROM (SELECT {calls}) calls"
            await self._sender.add_step(Evaluate(subject, query))
            self._sender.expect_result(subject, ";".join(states[name] for name in names))
