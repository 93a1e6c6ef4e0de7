# Reaching etcd: JSON gateway or gRPC

## Problem

The first adapter used etcd's JSON gateway through aiohttp, because each Python client library lacks
something essential, and transactions of four small keys had cost about the same either way. That
guess did not hold for real transactions, which merge many moves. In a drain of ten servers the
leader used 275% of a core and each follower 55%, although all three apply the same writes.

## Measurements

All on one shared 32-core machine, with data on tmpfs and mutual TLS.

`python -m experiments.etcd_json_gateway` commits 20 conditions and 20 values of 300 bytes. Ranges
are over three alternating runs at a load average of about 20.

| | JSON gateway | gRPC |
|---|---|---|
| One client: p50 latency | 6.1-6.5 ms | 4.0-4.2 ms |
| 16 clients: commits per second | 1,104-1,686 | 1,512-1,815 |
| 16 clients: CPU of three members per commit | 6.3-7.1 ms | 3.9-4.1 ms |
| 16 clients: client CPU per commit | 0.50-0.62 ms | 0.86-0.89 ms |

In drains of ten servers out of 100, etcd's CPU per move fell from 12.6-17.9 ms to 7.2-10.9 ms. The
move rate did not change beyond the noise (157-297 before, 150-283 after), because the orchestrators
were the limit. Those runs did not alternate.

## Decision

gRPC, through the stubs that `aetcd` ships. Commits to one ledger are serial, so latency matters
more than the client's extra CPU, part of which runs in gRPC's own threads.

- A failed request is never repeated if it may have been proposed. "Database space exceeded" counts
  as unknown too.
- After a failure all members are probed at once. Trying them in turn can wait once for the lost
  request and again for the paused leader.
- A watch on a paused member stays silent, so an idle watch makes a linearizable read each second.
