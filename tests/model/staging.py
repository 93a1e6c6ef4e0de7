"""A model of one move with several runs, for an exhaustive search.

A sent message stays deliverable forever, which covers delays, duplicates, losses, partitions and
paused orchestrators. The source can restart, also without its handoff. Standbys are not modelled.
Each mutation removes one rule.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple

MAX_RUN_NUMBER = 1
MUTATIONS = (
    "release_without_source",
    "release_without_target",
    "stage_import_without_source",
    "stage_import_of_any_run",
    "resume_import_of_any_run",
    "start_export_of_any_run",
    "prepare_of_any_run",
    "token_of_any_prepare",
    "restart_without_revocation",
    "repeated_revocation",
    "prepare_of_any_generation",
)


class Source(NamedTuple):
    state: str = "absent"  # running, staged, handed_off or aborted
    run: int = -1
    generation: int = 0
    is_frozen: bool = False
    needs_revocation: bool = False  # It has restarted, and holds the tenant.
    lsn: int = 0  # The copy has the writes 1..lsn.


class Target(NamedTuple):
    role: str = "absent"  # importing, staged, prepared, active or discarded
    run: int = -1
    generation: int = 0
    lsn: int = 0


class State(NamedTuple):
    phase: str = "copying"  # staged, published or aborted; only `copying` has the move slots
    run: int = 0
    source: Source = Source()
    target: Target = Target()
    messages: frozenset = frozenset({("start", 0)})
    acknowledged_lsn: int = 0

    def send(self, *message, **changes):
        return self._replace(messages=self.messages | {message}, **changes)

    def receive(self, kind):
        return sorted(message[1:] for message in self.messages if message[0] == kind)


Steps = Iterator[tuple[str, State]]


@dataclass(frozen=True)
class StagingModel:
    """Has the interface that `search` expects."""

    mutation: str | None = None
    event_kinds = ("write", "restart", "cancel")
    initial_in_sync_sets = ("",)

    def build_initial_state(self, in_sync):
        return State()

    def generate_steps(self, state) -> Steps:
        yield from self._step_orchestrator(state)
        yield from self._step_source(state)
        yield from self._step_target(state)

    def _step_orchestrator(self, state) -> Steps:
        run, messages = state.run, state.messages
        is_cancelled = ("abort",) in messages
        if state.phase not in ("copying", "staged"):
            return
        yield "cancel", state.send("abort")
        if ("activated",) in messages:
            yield "publish", state._replace(phase="published")
        if ("aborted",) in messages:
            yield "record abort", state.send("discard", phase="aborted")
        if state.phase == "staged" and run < MAX_RUN_NUMBER and not is_cancelled:
            yield "resume", state.send("start", run + 1, phase="copying", run=run + 1)
        if state.phase == "copying":
            has_source = ("export_staged", run) in messages
            has_target = ("import_staged", run) in messages
            if has_source or self.mutation == "stage_import_without_source":
                yield "command staging", state.send("stage", run)
            needs_target = self.mutation != "release_without_target"
            if self.mutation == "release_without_source" and state.target.role != "importing":
                has_source = has_target = True
            if has_source and (has_target or not needs_target):
                yield "record staging", state._replace(phase="staged")

    def _step_source(self, state) -> Steps:
        source = state.source
        is_writable = source.state != "handed_off" and not source.is_frozen
        if is_writable:
            written = source._replace(lsn=source.lsn + 1)
            yield "write", state._replace(source=written, acknowledged_lsn=written.lsn)
        for (run,) in state.receive("start"):
            is_later = run > source.run or self.mutation == "start_export_of_any_run"
            if source.state in ("absent", "staged") and is_later:
                yield (
                    "start export",
                    state._replace(source=source._replace(state="running", run=run)),
                )
        if source.state in ("running", "handed_off"):  # The disk may lack the handoff.
            holds = self.mutation != "restart_without_revocation"
            restarted = Source(
                "running", source.run, source.generation + 1, holds, holds, source.lsn
            )
            yield "restart", state.send("revoke", restarted.generation, source=restarted)
        if source.needs_revocation:
            if ("revoked", source.generation) in state.messages:
                released = source._replace(is_frozen=False, needs_revocation=False)
                yield "release", state._replace(source=released)
            if ("activated",) in state.messages:
                fenced = source._replace(state="handed_off", needs_revocation=False)
                yield "fence", state._replace(source=fenced)
            return
        if ("abort",) in state.messages and source.state != "handed_off":
            aborted = source._replace(state="aborted", is_frozen=False)
            yield "abort export", state.send("aborted", source=aborted)
        if source.state == "running":
            yield from self._step_cutover(state)

    def _step_cutover(self, state) -> Steps:
        source = state.source
        point = (source.run, source.generation, source.lsn)
        if not source.is_frozen:
            staged = source._replace(state="staged")
            yield "stage export", state.send("export_staged", source.run, source=staged)
            yield "freeze", state.send("prepare", *point, source=source._replace(is_frozen=True))
            return
        yield "unfreeze", state._replace(source=source._replace(is_frozen=False))
        if ("prepared", *point) in state.messages:
            yield (
                "hand off",
                state.send("token", *point, source=source._replace(state="handed_off")),
            )

    def _step_target(self, state) -> Steps:
        target, mutation = state.target, self.mutation
        if ("discard",) in state.messages and target.role != "active":
            yield "discard", state._replace(target=Target("discarded"))
        if target.role in ("active", "discarded"):
            return
        for (run,) in state.receive("start"):
            if run > target.run or mutation == "resume_import_of_any_run":
                yield "start import", state._replace(target=Target("importing", run))
        if target.role == "absent":
            return
        for (run,) in state.receive("stage"):
            if run >= target.run or mutation == "stage_import_of_any_run":
                yield "stage import", state.send("import_staged", run, target=Target("staged", run))
        for (generation,) in state.receive("revoke"):
            if generation > target.generation or mutation == "repeated_revocation":
                role = "staged" if target.role == "staged" else "importing"
                revoked = Target(role, target.run, generation)
                yield "revoke", state.send("revoked", generation, target=revoked)
        for run, generation, lsn in state.receive("prepare"):
            is_current = (run == target.run and target.role != "staged") or (
                mutation == "prepare_of_any_run"
            )
            is_later = (generation, lsn) >= (target.generation, target.lsn)
            if is_current and (is_later or mutation == "prepare_of_any_generation"):
                prepared = Target("prepared", run, generation, lsn)
                yield "prepare", state.send("prepared", run, generation, lsn, target=prepared)
        if self._has_valid_token(state):
            yield "activate", state.send("activated", target=target._replace(role="active"))

    def _has_valid_token(self, state):
        target, tokens = state.target, state.receive("token")
        is_valid = target[1:] in tokens or (tokens and self.mutation == "token_of_any_prepare")
        return target.role == "prepared" and is_valid

    def find_violation(self, state):
        source, target = state.source, state.target
        if target.role == "active" and source.state != "handed_off" and not source.needs_revocation:
            return "two writers"
        if target.role == "active" and target.lsn != state.acknowledged_lsn:
            return "an acknowledged write is lost"
        can_activate = target.role == "active" or self._has_valid_token(state)
        if source.state == "handed_off" and not can_activate:
            return "no copy can accept writes"
        is_working = source.state == "running" or target.role in ("importing", "prepared")
        if state.phase == "staged" and is_working:
            return "a server uses a move slot that the catalog has released"
        return None
