# Closed starts

## Problem

An adopted primary that started from an old disk served direct clients, and streamed over its standbys, until an agent
had checked it (reports-2, docs-4, pgcheck-4). After a promotion, a diverged standby confirmed commits until an agent
connected (failover-1). Four modules reacted afterwards: a copy of each standby's last WAL segment, an invalid
`primary_conninfo`, a `reject` rule for replication, and a missing `session_preload_libraries` for a database whose row
was locked. Each left a narrower race.

docs-4 argued that only a start script can close a start. That was wrong: PostgreSQL itself resets some files before it
loads `pg_hba.conf`.

## What PostgreSQL resets before it loads the rules

| Reset | Usable in a rule? |
|---|---|
| It deletes `base/pgsql_tmp/pgsql_tmp*` and `current_logfiles`. | Only with `include_if_exists`, from version 16. On 15, a missing `@file` or `hba_file` stops the start. |
| It rewrites `postmaster.opts` and `postmaster.pid`. | Yes, as `@file`, on every version |
| It rewrites `external_pid_file`. | Yes, but it is one file, and needs a setting |

## Options

The first was run on 15, 17 and 18, and the second on 17 and 18. The others were rejected by reasoning.

1. **`@postmaster.opts` and `@postmaster.pid` in place of the keywords `all` and `replication`** (chosen). An agent appends
   the keyword and reloads. It is one mechanism for all versions, takes effect without a restart, and needs no setting or
   extra file. So a new cluster or a clone starts with a copied `pg_hba.conf`. The operator's file stays the one that
   PostgreSQL reads. Costs: a rule that names both databases and roles has no keyword to replace, and PostgreSQL's own
   words in those files become names.
2. **`include_if_exists base/pgsql_tmp/...`.** It can gate any rule, but not on 15, which every upgrade starts from. The
   included file must contain or include the operator's rules. With a copy, an edit and a reload have no effect until an agent
   copies it again. With an `include`, `hba_file` must name a wrapper. That needs a restart, and is an absolute path, which a
   clone in another directory inherits. A backend's crash also deletes the file, so that a later reload closes the server.
3. **`hba_file` with a generated copy**, which Patroni would not overwrite. A revocation in the operator's file would silently not
   apply while no agent runs, and a broken copy would stop the next start.
4. **`session_preload_libraries` with a symbolic link in `pgsql_tmp`.** It is independent of the rules, and also closes after a
   backend's crash. But WAL senders load no such library, so it protects no standby, and a role's setting overrides it.
5. **One `reject` rule before the operator's**, which would gate any rule. It needs a file that matches everything after a
   start. A PID parses as an IPv4 address and matches all with the mask `0.0.0.0`, but then no content opens it. A socket
   directory called `all` works through its lock file, unless the command line sets the directories.
6. **A required start script.** No agent can verify it before it is too late, `ExecStartPre` misses Patroni's own restarts, and
   every ordinary server would be refused.

## Details that mattered

- **Two files, because of two keywords.** With both in one file, a replication rule would admit its role to all databases. The
  gates also open at different times: the generation's first commit needs the standbys before the ledger is checked.
- **Clients use `postmaster.opts`.** My first version had them in `postmaster.pid`. A database named by a number would then be
  open whenever the new PID equals it. Now only the replication rules include the PID. A role that they name can copy all
  data anyway; a rule for `all` roles together with such a database is refused.
- **The appended line has no line end.** `pg_ctl restart` requires exactly one line in `postmaster.opts`, and ignores an
  unterminated one. The line starts with `" "`, because Patroni splits the file at that text for its single-user recovery.
- **From version 16, a token that starts with `/` is a regular expression**, so `/tmp` or `/data` in those files can match a
  database. The agent checks the existing names, and that each expression compiles, because an invalid one would stop the start.
- **Patroni** overwrites the file just before each start if `postgresql.pg_hba` is set. The agent recognizes its header, and
  prints the gated list for that setting. It appends the keywords before it refuses, or that fix would close a live server.
- **A promotion** removes the replication keyword in `recovery_end_command`. I guessed that this suffices, but a diverged standby that
  was already connected confirmed a commit in the test. So the command also ends the postmaster's WAL senders. The clients' gate stays open, because no commit
  is confirmed without a standby. An agent that opens a standby tests for `standby.signal` after its append, because PostgreSQL
  removes that file before it runs the command.
- **A standby's replication opens as soon as it is compared.** Patroni reads a running standby's timeline through a local replication
  connection before it rewinds it. Opening it only from a serving agent would deadlock a synchronous server of two instances.
- **A conversion hook** may wait for standbys to clone its new primary. So the agent opens a sealed server during the hook.

## A backend's crash

The postmaster keeps its loaded rules and both files, so the server stays open and needs no agent. The disk cannot have been
replaced, because the postmaster has kept running. Only damage to flushed WAL, read back by that recovery, can lose a commit,
and the standby is then overwritten unless an agent is faster. PostgreSQL does the same without tenantshift.
`restart_after_crash = off` closes this case, but without a service manager it turns each crash into an outage, so the agent does not set it.

A second reader, a model, checked this argument. The case, the rest of L1, is now [an assumption](../../docs/guarantees.md#what-postgresql-does-without-a-move).

## One database

`DatabaseGate` owns the reasons for which a copy is closed, and opens it when the last one ends. A locked row now gets only the
`reject` rule. Unlike the login block, a rule is not replicated, so the agent installs it on every instance first, and a
supervisor does not open a restarted standby while such a copy is held. If that is impossible, the whole server stays closed.

Listing the admitted databases in the gate's file was rejected: each import, creation and rename would need a reload, two of them in the write pause.

## Costs

- A restart or failover needs an agent, also for unmanaged databases. A standby reconnects up to `wal_retrieve_retry_interval` later.
- pgcheck-4's outage is back: a standby that needs WAL before it accepts a login cannot be compared, so the operator decides.
- Unlisted standbys and restored backups stay closed until the operator removes the gates.
- A disk from before the rules were gated starts open. It has nothing of this release on it.

## Trial of Debian's layout and an external Patroni

Both were run by hand from the docs, on a machine with a saturated disk.

- **Debian's layout** on 15 and 18, started with `pg_ctl` as `pg_ctlcluster` does: adoption, a move, restarts and removal worked.
  A rule that names a database and a role is refused, as designed. The gates have absolute paths there, which a copied file keeps.
- **Patroni** on 18, with `postgresql.pg_hba` and two strictly synchronous instances: the printed command worked unchanged, and
  closed no running instance. The server reopened after each restart, two switchovers and a crash of both instances.
- **The removal command was wrong under Patroni**, which restored the gates at the next start. The docs now edit its setting.
- **The two switchovers took 11 and 14 s** from the promotion to a synchronous standby, so a gateway's login failed with its 10 s
  timeout. In the first, the standby retried 5 s after the promotion had ended. I guessed that `wal_retrieve_retry_interval = 500ms` would
  suffice. But in the second, the promotion took 9 s, and the new primary's next reload came 4 s after it. That cause is not known.
