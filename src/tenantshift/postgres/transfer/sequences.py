"""Copies the state of sequences, which neither snapshots nor the change stream cover."""

from tenantshift.postgres.quoting import quote_literal
from tenantshift.postgres.session import Session
from tenantshift.postgres.transfer.scans import SCAN_BATCH_SIZE, scan_relations
from tenantshift.postgres.transfer.sender import StepSender

READ_BATCH_SIZE = 4 * SCAN_BATCH_SIZE  # A sequence has no indexes to lock.

# An extension's script may have advanced its sequences, so their initial state is unknown.
_INITIAL_STATES_QUERY = """
SELECT seqrelid::regclass::text, CASE WHEN seqrelid NOT IN (
    SELECT objid FROM pg_depend WHERE classid = 'pg_class'::regclass AND deptype = 'e'
) THEN seqstart || ', false' END
FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid WHERE relpersistence <> 't'
"""


def _build_state_query(sequence: str) -> str:
    return f"SELECT last_value || ', ' || is_called FROM {sequence}"


class SequenceCopier:
    def __init__(self, session: Session, sender: StepSender) -> None:
        self._session = session
        self._sender = sender
        self._target_states: dict[str, str | None] | None = None

    async def copy_changes(self) -> None:
        if self._target_states is None:
            self._target_states = dict(await self._session.fetch_rows(_INITIAL_STATES_QUERY))
        known = self._target_states
        states = await scan_relations(
            self._session, {n: _build_state_query(n) for n in known}, READ_BATCH_SIZE
        )
        changed = [name for name, state in states.items() if state != known[name]]
        known.update(states)
        for start in range(0, len(changed), SCAN_BATCH_SIZE):
            names = changed[start : start + SCAN_BATCH_SIZE]
            subject = f"one of the sequences {names[0]} to {names[-1]}"
            calls = ", ".join(f"setval({quote_literal(name)}, {states[name]})" for name in names)
            reads = ", ".join(f"({_build_state_query(name)})" for name in names)
            await self._sender.add_statements(subject, f"SELECT {calls}")
            await self._sender.add_query(subject, f"SELECT array_to_string(ARRAY[{reads}], ';')")
            self._sender.expect_result(subject, ";".join(states[name] for name in names))
