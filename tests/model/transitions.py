"""The steps of the abstract replication protocol.

The model allows more than the code does. The catalog promotes a member at any time, every
configuration and proposal can arrive at any later time, and an old disk can hold any log that a
primary has had. An empty catalog is rebuilt from a member's configuration, so it is a rollback too.

Simplifications: a call between two members is atomic, and a log is durable at once. Liveness,
incarnations and `server force-start` are not modelled. `table_files.py` has files and snapshots.
"""

from collections.abc import Collection, Iterator

from msgspec.structs import replace

from tests.model.state import (
    EMPTY_ORDER,
    MEMBER_NAMES,
    Candidate,
    Configuration,
    Log,
    Member,
    Order,
    Primary,
    Proposal,
    Rule,
    Starting,
    State,
    build_initial_state,
    get_log_end,
)

IN_SYNC_SETS = ("AB", "AC", "BC", "ABC")
NO_BOOT_ID = -1
AUTONOMY_EVENT_KINDS = ("announce", "change_in_sync", "self_promote")

Steps = Iterator[tuple[str, State]]
"""The label of each possible step, and the state after it."""


def is_prefix(prefix: tuple, sequence: tuple) -> bool:
    return sequence[: len(prefix)] == prefix


def write_catalog(state: State, configuration: Configuration) -> State:
    configurations = state.configurations | {configuration}
    return replace(state, catalog=configuration, configurations=configurations)


def restart_member(
    state: State, name: str, log: Log, stored_generation: int, revoked_order: Order
) -> State:
    for peer in state.members:
        if isinstance(role := peer.role, Candidate) and role.is_self_promoted:
            restarted = role.restarted | ({name} & role.fenced - role.rechecked)
            state = state.update_member(peer, role=replace(role, restarted=restarted))
    generation = max(stored_generation, get_log_end(log)[0])
    member = Member(name, log, generation, generation, Starting(), is_caught_up=False)
    unread_peers = MEMBER_NAMES.replace(name, "")
    return state.update_member(member, unread_peers=unread_peers, revoked_order=revoked_order)


def notify_standby(standby: Member, primary: Member, revoked_order: Order) -> Member:
    revoked_order = max(revoked_order, primary.revoked_order)
    return replace(standby, revoked_order=revoked_order, is_autonomous=primary.is_autonomous)


def get_next_generation(generation: int, name: str) -> int:
    return generation + 1 + (MEMBER_NAMES.index(name) - generation) % len(MEMBER_NAMES)


class Model:
    event_kinds = (
        *("write", "propose", "promote", "crash", "lose_disk", "roll_back", "confirm"),
        *AUTONOMY_EVENT_KINDS,
    )
    initial_in_sync_sets = ("AB", "AC", "ABC")
    build_initial_state = staticmethod(build_initial_state)

    def __init__(self, removed_rules: Collection[Rule] = ()) -> None:
        self._removed = tuple(removed_rules)

    def find_violation(self, state: State) -> str | None:
        return state.violation

    def generate_steps(self, state: State) -> Steps:
        yield from self._change_catalog(state)
        yield from self._restore_catalog(state)
        for member in state.members:
            yield from self._fail_member(state, member)
            match member.role:
                case Starting(has_read_catalog=False):
                    yield from self._read_generation(state, member)
                    changed = state.update_member(member, role=Starting(has_read_catalog=True))
                    yield f"skip_catalog {member.name}", changed
                case Starting() | None:
                    yield from self._probe_peers(state, member)
                case Candidate() as candidate:
                    yield from self._fence_peers(state, member, candidate)
                    yield from self._recheck_boots(state, member, candidate)
                    yield from self._lead_generation(state, member, candidate)
                case Primary() as primary:
                    yield from self._replicate_log(state, member, primary)
                    yield from self._serve_clients(state, member, primary)
                    yield from self._propose_in_sync(state, member, primary)
                    yield from self._adopt_in_sync(state, member, primary)
                    yield from self._manage_autonomy(state, member, primary)
            if not isinstance(member.role, Starting):
                yield from self._accept_promotion(state, member)
                yield from self._promote_itself(state, member)

    def _satisfies_rules(self, conditions: dict[Rule, bool]) -> bool:
        return all(is_met or rule in self._removed for rule, is_met in conditions.items())

    def _is_following(self, peer: Member, member: Member) -> bool:
        """Return whether `peer` would accept a request from the primary `member`."""
        has_bound = peer.trusted_order is None or peer.trusted_order >= member.revoked_order
        return (
            not isinstance(peer.role, Starting)
            and peer.generation <= member.generation
            and self._satisfies_rules({Rule.REVOCATION_ENDS_TRUSTED_RESTART: has_bound})
        )

    def _list_followers(self, state: State, member: Member) -> list[Member]:
        return [peer for peer in state.get_peers(member) if self._is_following(peer, member)]

    def _is_confirmed(self, state: State, member: Member, names: Collection[str]) -> bool:
        return all(
            peer.generation == member.generation and self._is_following(peer, member)
            for peer in state.members
            if peer.name in names
        )

    def _change_catalog(self, state: State) -> Steps:
        current, version = state.catalog, state.catalog.version + 1
        for name in current.in_sync if state.is_trusted else MEMBER_NAMES:
            generation = get_next_generation(current.generation, name)
            in_sync = "".join(sorted({name, *current.in_sync}))
            promoted = Configuration(
                generation,
                version,
                name,
                in_sync,
                state.boot_id,
                not state.is_trusted,
                current.confirmed_order,
            )
            yield f"promote {name}", write_catalog(state, promoted)
        for proposal in sorted(state.proposals):
            if proposal.expected == current:
                yield (
                    f"apply_proposal {proposal.result.in_sync}",
                    write_catalog(state, proposal.result),
                )

    def _restore_catalog(self, state: State) -> Steps:
        for known in sorted(state.configurations):
            label = f"g{known.generation} v{known.version} {known.in_sync}"
            yield f"roll_back {label}", replace(state, catalog=known, boot_id=state.boot_id + 1)
            is_lost = known != state.catalog and known.order >= state.catalog.order
            conditions = {Rule.TAKE_OVER_ONLY_NEWER: known.order > state.catalog.order}
            if is_lost and self._satisfies_rules(conditions):
                yield f"take_over {label}", replace(state, catalog=known)

    def _fail_member(self, state: State, member: Member) -> Steps:
        name = member.name
        stored = (member.log, member.stored_generation, member.revoked_order)
        yield f"crash {name}", restart_member(state, name, *stored)
        if state.lost_member in (None, name):
            for log in sorted(state.logs):
                generation, index = get_log_end(log)
                restarted = restart_member(
                    replace(state, lost_member=name), name, log, 0, EMPTY_ORDER
                )
                yield f"lose_disk {name} g{generation} i{index}", restarted

    def _read_generation(self, state: State, member: Member) -> Steps:
        may_vote = self._satisfies_rules({Rule.WAIT_FOR_ALL_MEMBERS: state.is_trusted})
        member = replace(member, generation=max(member.generation, state.catalog.generation))
        if may_vote:
            changes = {"role": None, "trusted_order": state.catalog.confirmed_order}
        else:
            changes = {"role": Starting(has_read_catalog=True)}
        yield f"read_generation {member.name}", state.update_member(member, **changes)

    def _probe_peers(self, state: State, member: Member) -> Steps:
        for peer in state.members:
            if peer.name not in member.unread_peers:
                continue
            changed = replace(
                member,
                unread_peers=member.unread_peers.replace(peer.name, ""),
                peer_end=max(member.peer_end, peer.end),
                peer_generation=max(member.peer_generation, peer.stored_generation),
            )
            if changed.is_verified:
                generation = max(member.generation, changed.peer_generation)
                changed = replace(
                    changed, generation=generation, peer_generation=0, role=None, trusted_order=None
                )
            yield f"probe {member.name} {peer.name}", state.update_member(changed)

    def _fence_member(self, member: Member, generation: int) -> Member:
        stored = member.stored_generation if Rule.DURABLE_FENCE in self._removed else generation
        return replace(member, generation=generation, stored_generation=stored, role=None)

    def _accept_promotion(self, state: State, member: Member) -> Steps:
        for known in sorted(state.configurations):
            if known.primary == member.name and known.generation > member.generation:
                fenced = self._fence_member(member, known.generation)
                changed = state.update_member(fenced, role=Candidate(known))
                yield f"accept_promotion {member.name}", changed

    def _promote_itself(self, state: State, member: Member) -> Steps:
        generation = get_next_generation(member.generation, member.name)
        promotion = Configuration(generation, 0, member.name, MEMBER_NAMES, NO_BOOT_ID, True)
        changed = state.update_member(
            self._fence_member(member, generation),
            role=Candidate(promotion, is_self_promoted=True),
            revoked_order=max(member.revoked_order, promotion.order),
        )
        configurations = state.configurations | {promotion}
        yield f"self_promote {member.name}", replace(changed, configurations=configurations)

    def _fence_peers(self, state: State, member: Member, candidate: Candidate) -> Steps:
        for peer in state.get_peers(member):
            if isinstance(peer.role, Starting) or peer.generation > member.generation:
                continue
            role = replace(candidate, fenced=candidate.fenced | {peer.name})
            if candidate.is_self_promoted and peer.is_autonomous:
                role = replace(role, has_autonomous_peer=True)
            is_witness = member.end >= peer.required_end
            if is_witness and self._satisfies_rules({Rule.VERIFIED_WITNESS: peer.is_verified}):
                role = replace(role, has_verified_witness=True)
            if is_witness and not member.is_caught_up and peer.name in role.configuration.in_sync:
                role = replace(role, has_in_sync_witness=True)
            revoked_order = max(member.revoked_order, peer.revoked_order)
            fenced = self._fence_member(peer, member.generation)
            changed = state.update_member(fenced, revoked_order=revoked_order)
            changed = changed.update_member(member, role=role, revoked_order=revoked_order)
            yield f"fence {member.name} {peer.name}", changed

    def _recheck_boots(self, state: State, member: Member, candidate: Candidate) -> Steps:
        if candidate.is_self_promoted and len(candidate.fenced) == 2:
            for name in sorted(candidate.fenced - candidate.restarted):
                role = replace(candidate, rechecked=candidate.rechecked | {name})
                yield f"recheck {member.name} {name}", state.update_member(member, role=role)

    def _may_lead(self, state: State, member: Member, candidate: Candidate) -> bool:
        """Decide on a read of the catalog after the fencing."""
        promotion = candidate.configuration
        conditions = {Rule.FENCE_BEFORE_LEADING: bool(candidate.fenced)}
        if candidate.is_self_promoted:
            is_autonomous = member.is_autonomous and candidate.has_autonomous_peer
            conditions[Rule.AUTONOMY_OF_MAJORITY] = is_autonomous or len(candidate.fenced) == 2
            is_rechecked = len(candidate.fenced) < 2 or candidate.rechecked == candidate.fenced
            conditions[Rule.RECHECK_BOOTS_WITHOUT_AUTONOMY] = is_autonomous or is_rechecked
        else:
            conditions[Rule.READ_SAME_BOOT_ID] = promotion.boot_id == state.boot_id
        is_unrevoked = promotion.confirmed_order >= member.revoked_order
        if not promotion.may_be_stale and self._satisfies_rules(
            {Rule.REVOCATION_ENDS_TRUSTED_PROMOTION: is_unrevoked}
        ):
            has_log = member.is_caught_up or candidate.has_in_sync_witness
        else:
            has_log = member.end >= member.required_end and candidate.has_verified_witness
            conditions[Rule.VERIFIED_CANDIDATE] = member.is_verified
        return has_log and self._satisfies_rules(conditions)

    def _lead_generation(self, state: State, member: Member, candidate: Candidate) -> Steps:
        if self._may_lead(state, member, candidate):
            name, generation = member.name, member.generation
            log = (*member.log, (generation, 0))
            role = Primary(candidate.configuration, acknowledged=frozenset(name))
            state = state.update_member(
                Member(name, log, generation, generation, role),
                revoked_order=member.revoked_order,
                is_autonomous=candidate.is_self_promoted,
            )
            yield f"lead {name}", replace(state, logs=state.logs | {log})

    def _replicate_log(self, state: State, member: Member, primary: Primary) -> Steps:
        for peer in self._list_followers(state, member):
            standby = Member(peer.name, member.log, member.generation, member.generation)
            standby = notify_standby(standby, member, peer.revoked_order)
            role = replace(primary, acknowledged=primary.acknowledged | {peer.name})
            changed = state.update_member(standby).update_member(member, role=role)
            if state.lost_member in (member.name, peer.name):
                changed = replace(changed, lost_member=None)
            yield f"replicate {member.name} {peer.name}", changed

    def _serve_clients(self, state: State, member: Member, primary: Primary) -> Steps:
        name, committed = member.name, state.committed_writes
        writes = tuple(write_id for _, write_id in member.log if write_id)
        is_current = is_prefix(committed, writes)
        if primary.required <= primary.acknowledged:
            serving = state.update_member(member, role=replace(primary, is_serving=True))
            if is_current:
                serving = replace(serving, committed_writes=writes)
            elif not is_prefix(writes, committed):
                serving = replace(serving, violation="two committed logs diverge")
            yield f"commit {name}", serving
        if not primary.is_serving:
            return
        if not is_current and self._is_confirmed(state, member, primary.required):
            yield f"read {name}", replace(state, violation="a read misses a committed write")
        log = (*member.log, (member.generation, state.write_count + 1))
        written = replace(state, logs=state.logs | {log}, write_count=state.write_count + 1)
        role = replace(primary, acknowledged=frozenset(name))
        yield f"write {name}", written.update_member(member, log=log, role=role)

    def _propose_in_sync(self, state: State, member: Member, primary: Primary) -> Steps:
        expected, eligible = primary.configuration, primary.required | primary.acknowledged
        for in_sync in IN_SYNC_SETS:
            if member.name not in in_sync or not eligible.issuperset(in_sync):
                continue
            result = replace(expected, version=expected.version + 1, in_sync=in_sync)
            results = {"propose": result}
            conditions = {
                Rule.CONFIRM_ONLY_WHILE_SERVING: primary.is_serving,
                Rule.CONFIRM_WITH_STANDBYS: self._is_confirmed(state, member, in_sync),
                Rule.WITHDRAW_BEFORE_CONFIRMING: not any(
                    peer.is_autonomous for peer in state.members if peer.name in in_sync
                ),
            }
            if primary.unnotified is None and self._satisfies_rules(conditions):
                results["confirm"] = replace(
                    result, boot_id=state.boot_id, may_be_stale=False, confirmed_order=result.order
                )
            role = replace(primary, proposed=primary.proposed.union(in_sync), reply=None)
            changed = state.update_member(member, role=role)
            for kind, configuration in results.items():
                proposals = state.proposals | {Proposal(expected, configuration)}
                yield f"{kind} {member.name} {in_sync}", replace(changed, proposals=proposals)

    def _adopt_in_sync(self, state: State, member: Member, primary: Primary) -> Steps:
        current = primary.configuration
        keeps_acknowledgements = Rule.ACKNOWLEDGE_AFTER_CHANGE in self._removed
        acknowledged = primary.acknowledged if keeps_acknowledgements else frozenset(member.name)
        for known in sorted(state.configurations - {current}):
            if known.generation != current.generation or known.version < current.version:
                continue
            if primary.proposed and known == state.catalog:
                role = replace(primary, reply=known)
                yield f"send_reply {member.name}", state.update_member(member, role=role)
            conditions = {
                Rule.ADOPT_ONLY_OWN_REPLY: known == primary.reply,
                Rule.ADOPT_ONLY_REQUIRED_MEMBERS: primary.required.issuperset(known.in_sync),
            }
            if self._satisfies_rules(conditions):
                role = Primary(
                    known, acknowledged, primary.is_serving, unnotified=primary.unnotified
                )
                yield f"adopt {member.name} {known.in_sync}", state.update_member(member, role=role)

    def _manage_autonomy(self, state: State, member: Member, primary: Primary) -> Steps:
        name, current = member.name, primary.configuration
        if member.is_autonomous:
            yield from self._change_in_sync(state, member, primary)
            yield f"withdraw {name}", state.update_member(member, is_autonomous=False)
        elif primary.unnotified is None:
            step = 1 if Rule.REVOKE_PENDING_CONFIRMATION in self._removed else 2
            announced = replace(current, version=current.version + step, may_be_stale=True)
            unnotified = MEMBER_NAMES.replace(name, "")
            role = replace(primary, configuration=announced, reply=None, unnotified=unnotified)
            revoked_order = max(member.revoked_order, announced.order)
            changed = state.update_member(member, role=role, revoked_order=revoked_order)
            configurations = state.configurations | {announced}
            yield f"announce {name}", replace(changed, configurations=configurations)
        else:
            role = replace(primary, unnotified=None)
            yield f"withdraw {name}", state.update_member(member, role=role)
            if len(primary.unnotified) <= (Rule.REVOKE_ON_ALL_MEMBERS in self._removed):
                yield f"grant {name}", state.update_member(member, role=role, is_autonomous=True)
        if member.revoked_order == EMPTY_ORDER:
            return
        for peer in self._list_followers(state, member):
            standby = replace(peer, generation=member.generation, role=None)
            unnotified = primary.unnotified and primary.unnotified.replace(peer.name, "")
            changed = state.update_member(notify_standby(standby, member, peer.revoked_order))
            role = replace(primary, unnotified=unnotified)
            yield f"notify {name} {peer.name}", changed.update_member(member, role=role)

    def _change_in_sync(self, state: State, member: Member, primary: Primary) -> Steps:
        current, eligible = primary.configuration, primary.required | primary.acknowledged
        for in_sync in IN_SYNC_SETS:
            if member.name in in_sync and eligible.issuperset(in_sync):
                result = replace(
                    current, version=current.version + 1, in_sync=in_sync, may_be_stale=True
                )
                role = Primary(result, frozenset(member.name), primary.is_serving)
                changed = replace(state, configurations=state.configurations | {result})
                label = f"change_in_sync {member.name} {in_sync}"
                yield label, changed.update_member(member, role=role)
