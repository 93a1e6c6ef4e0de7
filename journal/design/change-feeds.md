# A change feed follows its tenant

## The problem

A logical slot belongs to one server, and a tenant with one could not move. A subscriber has three things from that server: the changes that it has not confirmed yet,
the position from which the next ones begin, and its own stored position. It asks to resume from the last, and a server skips everything before it. So a subscription
that is pointed at a target with lower WAL positions loses changes without an error.

## The decision

1. **The source's slot is emptied inside the write pause.** The fence spares the slot's WAL sender, and the handoff waits until `confirmed_flush_lsn` is after the last commit.
2. **The target's slot begins after the import's last change,** and is durable before the prepare.
3. **The gateway adds a counter to each position that it relays,** in the highest 16 bits. It turns a position of an earlier copy into 0, which means the slot's own.
4. **The gateway restarts the stream on the target,** on the subscriber's open connection.

The counter is the copy's epoch minus `tenantshift.first_feed_epoch`, a setting that the first such move stores in the database. So the gateway keeps no state, and
positions are unchanged until a slot has moved.

A slot moves only while a WAL sender with the gateway's application name holds it. That is the evidence that its subscriber will get translated positions. The gateway
closes such a sender when its stream ends, so a session that has outlasted the fence runs no SQL.

## Options

| Option | Why not |
|---|---|
| Let the subscriber finish on the retired copy | It keeps the subscriber out of the pause. But the retired copy must be opened again and kept until an absent subscriber returns, which blocks the server's conversion all the same, and a failover of the source would lose the tail after the handoff. |
| Carry the unconfirmed changes to the target | The agent would have to decode them with the subscriber's options, and the gateway to replay them. |
| Raise the target's WAL position | Only `pg_resetwal` can do that quickly, on a stopped server. |
| Only replace the position in `START_REPLICATION` | A subscription's origin never moves backward, so after its next restart it would again ask for the source's position. |
| Use the epoch itself as the counter | A subscriber that was connected directly has a position without one. The gateway could not tell whether that belongs to this copy or an earlier one. |
| Give each slot a name with its database's OID | It avoids equal names on a target, but a client that looks its slot up in `pg_replication_slots` would not find it. |
| Create the target's slot in the pause | That waits for every open transaction on the target. |
| Create it early, and advance it in the pause | An advanced position is saved only at the next checkpoint, so a crash would replay the import's changes. The early slot is temporary instead, and `pg_copy_logical_replication_slot` saves its copy at once. |

## What the first tests found

- A complete import has `ALLOW_CONNECTIONS false`, and a slot needs a session in its database. The target opens it for that one login.
- A role with `REPLICATION` is never carried, so each server had salted its password differently, and the gateway's proof from the source was useless on the target. The stream then ends, and the subscriber logs in again.

A later test ran `ALTER DATABASE ... RESET ALL`, which removes the setting. The gateway passed the subscriber's position on with its counter, and the server skipped every
change without an error. The gateway now refuses a position after the server's WAL, and a successor whose counter is not higher.

## A position without a counter (W20)

Such a position is from the first copy, or from a subscriber that has read from the current copy directly. The gateway assumed the first, and started at the slot's own position.
A direct subscriber that switched to `replication_url` then got its unconfirmed changes again. Both readings give the same result unless the position is after the slot's and within the server's WAL.

| Option | Result |
|---|---|
| Assume the current copy in that range | A moved subscriber whose old position happens to lie there loses changes. |
| Store the names of the slots that have moved | Exact until a subscription is dropped and created again under its name, which is the usual way to subscribe again. A slot has no creation time. |
| Test whether a commit record ends at the position | On a busy database, an old position matches by chance about once in 25 times, as estimated from 200 bytes for each transaction. |
| **Refuse in that range, and print the command for each reading** | Built. It needs no state. A moved subscriber meets it only if it has applied nothing since its first move, and the slot's lag contains its old position. |

## The cost in the pause

Six moves each of a small tenant with 100 inserts a second, without standbys, on a busy machine:

| Subscriber | Write pause, ms |
|---|---|
| None | 44 to 77 |
| A subscription with `synchronous_commit = local` | 106 to 182 |
| A subscription with the default, which confirms only after its WAL writer has flushed | 81 to 448 |

So the default can exceed the guard of 250 ms. Without the counter, `test_subscriber_resumes_from_its_stored_position` loses rows. The test of an unbroken stream does not, because
its subscriber never asks for a stored position.

## Limits

A subscriber that confirms rarely, such as one that flushes its offsets once a minute, blocks the cutover until the pause may be that long. The gateway asks for a confirmation
every 20 ms during a pause, which `pg_recvlogical` and PostgreSQL answer. Only those two were tested.

A failover loses a logical slot, as it does without a move. If the target fails over between its prepare and the subscriber's next start, the subscriber gets that same error.
