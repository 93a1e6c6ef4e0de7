# Scheduling the tests

**Problem.** The default suite took 37 minutes on 32 cores. It had one worker for three cores, because a cluster's start
uses that many. But most tests then wait for real timeouts, such as Patroni's 20 s, so the machine was mostly idle.
Retries, shorter timeouts, `fsync = off` and a smaller default suite were excluded, because each would hide faults.

## Measuring a test's CPU time

A cluster's processes detach from the test, so `getrusage` does not count them. Sampling the process table saw only about half of the
machine's CPU time, because it misses short commands and backends. Making each worker a subreaper would change who reaps zombies, which once
hid a bug ([ci-6](../bugs/ci/ci-6-stale-pid-file.md)). One cgroup for each worker is exact, and only the recording needs root.

## Options

| Option | Result |
|---|---|
| More workers with work stealing | Not run. Nothing would keep the CPU-heavy tests from coinciding, and a stolen part of a file starts its shared cluster again. |
| Admission in the controller | An xdist worker runs a test only once it knows the next one, so withholding work stalls it. |
| **Groups of up to 120 s, longest first, and admission in each worker** | Chosen. A test holds byte-range locks for its mean CPU use, and a few more locks limit concurrent cluster starts. |

## Where the CPU time went

I expected the imports of our own modules to dominate a cluster's start. They take 0.02 to 0.15 s. The two largest costs were elsewhere, and users paid both.

| Cause | Before | After |
|---|---|---|
| OpenBLAS starts a spinning thread for each core when NumPy is imported. An orchestrator's import on 32 cores, in CPU-seconds, three runs each: | 4.0 to 4.1 | 0.64 to 0.74 |
| A search of the process table created a psutil object for each process. With 2,900 processes, in CPU-seconds, one run each: | 0.37 | 0.08 |
| `down` listed each process's descendants separately. Scans for a cluster of 14 processes, at about 0.1 s each: | 14 | 1 |

`python -X importtime` does not show the first, because it reports wall time. The second grows with the number of concurrent clusters, so more
workers made every test more expensive. Two smaller costs remain: structlog imports rich (0.04 s in each process), and the orchestrator imports gRPC (0.035 s) also for SQLite.

## Overload

The first recording ran 36 tests at once at a low priority, beside other work, with 100 to 160 runnable tasks on 32 cores. None of its 4,600 tests failed
because of timing. A later run of that kind found a real fault: `server remove` gave `DROP DATABASE` 10 s, and then left a template behind.

In a third such run, five tests failed within five minutes, while the kernel reported a process that had waited 180 s for writeback. The stand-in server
calls `syncfs`, which writes out every other test's files too, and the PostgreSQL tests create thousands each second. So the PostgreSQL tests now run before the others.
A file system for each worker would isolate them fully, but needs root.

## Result

With that order, `.ci/run` took 19.5 minutes on 32 nearly idle cores, for 5,063 tests (one run, with the programs already installed). In the recording before it, beside other
test runs, the tests of 2 s or more used 30,300 CPU-seconds. So the suite is now bound by CPU, and scheduling alone cannot reach the target of 15 minutes.

| Tests of 2 s or more | Count | CPU-seconds |
|---|---|---|
| `postgres/failover/` | 145 | 6,040 |
| `postgres/objects/` | 611 | 5,610 |
| `postgres/instance/` | 70 | 2,520 |
| `postgres/access/` | 196 | 2,390 |

A profile of the whole machine was flat: 61% Python, and 29% PostgreSQL. Not yet tried: fewer polling queries in an idle agent, which with its
backends was the largest consumer, and sharing one cluster among the files of `postgres/objects/`.
