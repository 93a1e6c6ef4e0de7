"""Explores every state of five cutover protocols, and prints the properties that each one keeps.

Run `python -m experiments.cutover_protocols`. The results are in
journal/design/cutover-commits.md, and
sitecustomize.py beside this file measures what the three faster protocols could gain.

Each server is one log. A failover of the source keeps any prefix of its uncommitted records, and
forgets its freeze. Messages are never removed, so each may be delayed, repeated or ignored.
"""

from typing import NamedTuple

WRITE_COUNT = 3
FAILOVER_COUNT = 2
HANDOFF = "handoff"
PROTOCOLS = {
    "serial": "prepares once the writes in the log have committed",
    "overlapped": "prepares while they commit, and appends the handoff behind them",
    "two_commit": "hands off at the freeze, and sends the last writes with the token",
    "synchronous": "like two_commit, but acknowledges a write only once the target has it",
    "staged": "commits a revocable handoff while the target prepares; the token needs both",
    "staged_any_revoker": "a mutation in which a later primary may revoke the staged handoff",
    "overlapped_unfenced": "a mutation that accepts the prepare of a deposed primary",
    "overlapped_any_reply": "a mutation that accepts the reply to an earlier prepare",
}


class State(NamedTuple):
    committed: tuple = ()  # the source's write numbers, and perhaps HANDOFF
    uncommitted: tuple = ()
    is_frozen: bool = False
    is_following: bool = False  # synchronous: acknowledgements wait for the target
    write_count: int = 0
    failover_count: int = 0
    acknowledged: frozenset = frozenset()
    target_writes: tuple = ()
    target_role: str = "importing"
    prepared_generation: int = 0
    staged_generation: int = 0
    messages: frozenset = frozenset()  # (kind, writes, the source's generation)

    def send(self, kind, writes, generation=None):
        message = (kind, writes, self.failover_count if generation is None else generation)
        return self._replace(messages=self.messages | {message})


def select_writes(records):
    return tuple(record for record in records if record != HANDOFF)


def can_revoke(state):
    """A later primary cannot know whether its predecessor has sent the token."""
    return state.staged_generation == state.failover_count


def list_source_steps(state, protocol):
    log, committed = state.committed + state.uncommitted, select_writes(state.committed)
    if state.uncommitted:
        yield state._replace(
            committed=log[: len(state.committed) + 1], uncommitted=state.uncommitted[1:]
        )
    replies = [
        writes
        for kind, writes, generation in state.messages
        if (kind, generation) == ("prepared", state.failover_count)
    ]
    for write in committed:
        if not state.is_following or any(write in writes for writes in replies):
            yield state._replace(acknowledged=state.acknowledged | {write})
    if state.failover_count < FAILOVER_COUNT:
        for length in range(len(state.committed), len(log) + 1):
            yield state._replace(
                committed=log[:length],
                uncommitted=(),
                is_frozen=False,
                is_following=state.is_following and HANDOFF in log[:length],
                failover_count=state.failover_count + 1,
            )
    if HANDOFF in state.committed and protocol.startswith("staged"):
        yield state.send("prepare", committed)
        if committed in replies:
            yield state.send("token", committed)
        has_sent_token = ("token", committed, state.failover_count) in state.messages
        if not has_sent_token and (can_revoke(state) or protocol == "staged_any_revoker"):
            yield state._replace(committed=committed)
    elif HANDOFF in state.committed:
        yield state.send("token", committed)
    if HANDOFF not in log:
        yield from list_export_steps(state, protocol, replies)


def list_export_steps(state, protocol, replies):
    writes = state.committed + state.uncommitted
    yield state._replace(is_frozen=not state.is_frozen)
    if not state.is_frozen and state.write_count < WRITE_COUNT:
        number = state.write_count + 1
        yield state._replace(uncommitted=(*state.uncommitted, number), write_count=number)
    if protocol == "synchronous":
        yield state._replace(is_following=True)
    if protocol in ("two_commit", "synchronous"):
        yield state.send("prepare", state.committed)
    elif state.is_frozen and (protocol != "serial" or not state.uncommitted):
        yield state.send("prepare", writes)
    may_hand_off = {
        "two_commit": bool(replies),
        "staged": True,
        "staged_any_revoker": True,
        "overlapped_any_reply": bool(replies),
        "synchronous": state.is_following and any(state.acknowledged <= set(r) for r in replies),
    }.get(protocol, writes in replies)
    if state.is_frozen and may_hand_off:
        generation = state.failover_count if protocol.startswith("staged") else 0
        yield state._replace(
            uncommitted=(*state.uncommitted, HANDOFF), staged_generation=generation
        )


def list_target_steps(state, protocol):
    """The target only extends its writes, so one that the source has lost blocks the move."""
    if state.target_role == "active":
        return
    for kind, writes, generation in state.messages:
        is_current = generation >= state.prepared_generation or protocol == "overlapped_unfenced"
        extends = writes[: len(state.target_writes)] == state.target_writes
        if kind == "prepare" and extends and is_current:
            prepared = state._replace(
                target_writes=writes, target_role="prepared", prepared_generation=generation
            )
            yield prepared.send("prepared", writes, generation)
        elif kind == "token" and state.target_role == "prepared":
            carries_writes = protocol in ("two_commit", "synchronous") and extends
            if carries_writes or writes == state.target_writes:
                yield state._replace(target_writes=writes, target_role="active")


def list_violations(state, protocol):
    is_handed_off, is_active = HANDOFF in state.committed, state.target_role == "active"
    is_undecided = is_handed_off and protocol.startswith("staged")
    is_undecided = is_undecided and all(kind != "token" for kind, *_ in state.messages)
    is_handed_off = is_handed_off and not is_undecided
    has_acknowledged = state.acknowledged <= set(state.target_writes)
    is_equal = state.target_writes == select_writes(state.committed)
    checks = {
        "single writer": is_handed_off or not is_active,
        "no lost or invented write": (has_acknowledged and is_equal) or not is_active,
        "acknowledged writes on the target at the commit point": has_acknowledged
        or not is_handed_off,
        "target verified, and independent of the source, at the commit point": is_equal
        or not is_handed_off,
        "the source can resume alone until the commit point": can_revoke(state) or not is_undecided,
    }
    return [name for name, holds in checks.items() if not holds]


def explore_states(protocol):
    seen, pending, violations = {State()}, [State()], set()
    while pending:
        state = pending.pop()
        violations.update(list_violations(state, protocol))
        for successor in (*list_source_steps(state, protocol), *list_target_steps(state, protocol)):
            if successor not in seen:
                seen.add(successor)
                pending.append(successor)
    assert any(state.target_role == "active" for state in seen), f"{protocol} never cuts over"
    return len(seen), sorted(violations)


if __name__ == "__main__":
    for name, description in PROTOCOLS.items():
        state_count, violated = explore_states(name)
        print(f"{name} ({description}): {state_count} states; violates {violated or 'nothing'}")
