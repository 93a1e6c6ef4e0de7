# The launcher and the command line

Times are from a 32-core machine with a load average near 25, so they are upper bounds.

## Ports on one machine

A process must come back at its address after a crash, while test suites start many clusters at
once. Binding port 0 gives an ephemeral port, which any outgoing connection can take while the
process is down. A random free port can belong to another cluster's stopped process: for two
clusters of 60 ports out of 22,768, the chance of an overlap is about 15%. Neither was built.
Clusters share one cursor in a locked file, so a port is reused only after 22,768 others. That
needs no cleanup, unlike a file per reservation.

## Placement on several machines

Assigning members to hosts automatically would shorten the fleet file, but any assignment computed
from the host list changes when a host is added, and a member that moves leaves its disk behind.
Hosts are therefore explicit. Ports come from a range per role and are stored, so that removing a
server does not shift its neighbours. For 1,000 hosts and 3,000 servers, `certificates` took 1.9 s
and `up` on a host without processes 1.4 s.

## Failover in the client

A paused orchestrator accepts connections and never answers, while seeding and audits rightly take
minutes, so no single request timeout works. The client sends each request to the first
orchestrator that answers `/healthz`, and keeps probing it while it waits.

Repeating requests was assumed to be harmless because each is idempotent. That was wrong for
`tenant delete`: a paused orchestrator could resume after the name had been created again, and
delete the new tenant. Reading the code found this, not a test. The request now carries an epoch.

The retry time of a read first counted from its first failure. With the catalog down, `status` then
took 20.6 s and named no fix. It now counts from the start, and the error lists the local
processes that are not running.

## Start-up time

| Measurement | Time |
|---|---|
| `import typer` | 158 ms |
| `import typer.rich_utils`, which typer's default help needs | 392 ms |
| `tenantshift --help` with plain help and no command module imported, median of 7 | 162 ms |
| `drain --help` through the root group, median of 7 | 448 ms |

The last row was a surprise: typer imports pydantic, 107 ms, to convert the root's options even
when none is given. A command that comes first on the line is now built without its groups.
Later, at a load average of 32, medians of 15 interleaved runs were 235 ms for `import typer`,
293 ms for `--help` and 419 ms for `drain --help`: 1.4 times the root's help instead of 2.8.

## CSV input

msgspec's lax conversion looked sufficient for numbers, and refused `1.200` as a count. It read
`5.000` as 5, which silently loses a thousands separator. Integer columns now refuse that form.
