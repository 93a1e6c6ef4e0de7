# Measurements of release 0.1.0

These runs describe release 0.1.0 and the commits before it, except "Confirmed reads", which measures the lease that
came later. Some commands have since been replaced. [docs/performance.md](../../docs/performance.md) has the current figures.

## Performance of the stand-in server

Unless a row says otherwise, all processes and files are real and share one otherwise idle 32-vCPU
AMD EPYC VM, with `replica_count = 1` and a warm page cache. Its one disk has ext4 without a journal,
mounted with `discard`. "Busy" is the same kind of VM at a load average of 35 to 94, with the data on
tmpfs. Figures are the median (range) of 3 runs, and **bold** ones miss their target. Run a command as
`.venv/bin/python -m benchmarks.COMMAND`. The sections below have larger fleets, app servers, and
an orchestrator against DBOS.

### Rebuild time

`reference --replica-count 1 --seed N` at full size, on an 8-vCPU VM with the same kind of disk.
The rows are in the order in which they ran, and the seeds were not used for tuning.
benchmarks/README.md of that release defines the workload and the guards. Steal is the
share of CPU time that the VM's host withheld during the rebuild.

| Seed | Commit | Rebuild time, s | Longest pause, ms | Stationary p99, ms | The same / idle p99 | Steal |
|---|---|---|---|---|---|---|
| 101 | Baseline, `2aa41ce` | 60.6 | 226 | 42.6 | 4.51 | 3.1% |
| 101 | `efab771` | **68.6** | 34 | 11.2 | **2.04** | 2.7% |
| 102 | Baseline | 80.0 | 283 | 39.3 | 5.13 | 10.0% |
| 102 | `efab771` | **55.9** | 38 | 11.4 | 1.65 | 1.4% |
| 103 | Baseline | 60.4 | 132 | 40.6 | 7.85 | 0.8% |
| 103 | `efab771` | **109.8** | 48 | 15.3 | **2.81** | 4.2% |
| | Target | half the baseline's | ≤ 50 | | ≤ 2 | |

The median is 13% longer than the baseline's, and only the run of 55.9 s held every guard. Every run
passed the checks with full goodput. All ended within 10% of the mean files and load, except the
baseline on seed 103. The traffic alone takes 3 of the 8 cores, so requests also wait for a CPU, which
pacing does not see. When the host slows down during a rebuild, pacing slows the moves.

The 32-vCPU machine was last measured at an older commit, with `--idle-seconds 12` on seeds 41 to 43.
The columns did not alternate, and pacing was adjusted once on these seeds.

| At full size | Baseline | `3a39ac6` |
|---|---|---|
| Rebuild time, s | 47.4 (44.9-69.0) | **34.9** (32.8-37.2) |
| Longest write pause, ms | 258 (71-305) | 29 (21-**63**) |
| p99 of stationary tenants / idle p99 | 13.1 (3.3-14.8) | 1.57 (1.50-1.91) |
| Runs that held every guard; that ended within 10% | 0; 1 | **2**; **2** |

One run each, at a fifth of the files and bytes:

| Flags besides `--scale 0.2` | Commit | Rebuild time, s | Longest pause, ms | p99 / idle p99 |
|---|---|---|---|---|
| `--replica-count 3 --seed 41` | `3a39ac6` | 22.8 | 34 | 1.53 |
| `--replica-count 1 --cold-cache --seed 21` | `7593038` | 16.3 | 41 | 1.45 |

### Drain, against scripts

`peers.drain_comparison`, with tenants of 5,000 files, deletion included. The scripts neither verify
a copy nor carry the writes made during it. The roofline is bare system calls, one phase at a time.

Without traffic (`--tenant-count 12 --requests-per-second 0`, at `422b280`):

| Method | Tenants/s |
|---|---|
| Roofline: unlink alone | 2.59 (2.44-3.75) |
| Roofline: create, sync and unlink | 2.08 (2.02-2.72) |
| `tar` over TCP | 1.99 (1.85-2.05) |
| `rsync` | 2.06 (1.94-2.12) |
| tenantshift; the target is 80% of the roofline | 1.76 (1.70-2.01), or 85% |

With traffic (`--tenant-count 8`). The targets are twice the throttled script, and more than the
unthrottled ones. The last two columns are from the disk of a machine with a load average of 35 to 65,
where workers yield the CPU and the scripts do not.

| Method | Tenants/s at `3a39ac6` | Live p99 / idle p99 | Tenants/s at `fd290fd`, under load | Live p99 / idle p99 |
|---|---|---|---|---|
| Roofline: create, sync and unlink, without traffic | 1.99 (1.78-2.06) | | 1.66 (1.50-2.03) | |
| `tar` over TCP, unthrottled | 1.88 (1.80-1.92) | 3.40 (2.91-4.27) | 1.43 (1.22-1.61) | 3.8 (1.3-5.9) |
| `rsync`, unthrottled | 2.33 (2.27-2.62) | 2.07 (1.17-2.47) | 1.61 (1.29-1.76) | 4.5 (2.2-13.6) |
| `tar`, throttled until it holds the guard: 4 at once, or 1 under load | 1.50 (1.44-1.61) | 1.68 (1.65-1.87) | 0.69 and 0.71 | 0.8 and 1.5 |
| tenantshift | **1.74** (1.68-2.13) | 1.32 (1.32-1.60) | **1.12** (0.62-1.73) | 1.7 (1.6-**2.4**) |

### CPU per move

`move_cost`: tenants of 5,000 files and 25 MB, three members per server, TLS, and 100 requests a second.
Nine members share 4 cores of a machine with a load average of 55 to 75, and journaled ext4 on a loop
device. The commits alternated. Kernel threads are not counted.

| CPU seconds, over all members and workers | `05c23eb` | `fd290fd` |
|---|---|---|
| One move, with the traffic during it | 4.95 (4.59-5.08) | 3.80 (3.42-3.94) |
| The workers' part; bare system calls take 1.2 | 3.37 (3.20-3.57) | 2.66 (2.60-2.68) |
| Seeding one tenant, with the workers' start | 3.15 (2.95-3.15) | 1.95 (1.77-2.04) |

### Inbound concurrency

`inbound_sweep --file-count 500 --repetitions 1 --plot FILE` at `7593038`. One run for each point,
with 64 tenants that are scaled down from 5,000 files to 500.

![Live p99 and throughput against the inbound limit](../design/inbound-sweep.svg)

| `max_inbound_moves` | 1 | 4 | 8 | 16 | 32 | 64 |
|---|---|---|---|---|---|---|
| Pacing off: p99 / idle p99 | 1.5 | 2.8 | 4.3 | 5.0 | 5.6 | 28.0 |
| Pacing off: files/s | 3,900 | 7,200 | 10,800 | 9,600 | 9,000 | 8,800 |
| Pacing on: p99 / idle p99 | 1.2 | 1.2 | 1.2 | 1.4 | 1.2 | 1.8 |
| Pacing on: files/s | 3,900 | 6,000 | 6,200 | 6,900 | 6,500 | 6,500 |

### Write pause

A probe writes through an app server every 5 ms. A move's pause is its slowest write from 1 s before
to 0.25 s after the cutover. Without a move, that figure is already 7.2 ms. Freeze to activation takes
4 ms (3-5), and the cutover floor that `peers.drain_comparison` measures is 0.8 ms. These three
figures predate `cb30368`.

| Command | Commit | Pause, ms | Target |
|---|---|---|---|
| `write_pause --move-count 10` | `2e37f65` | p50 **9.6** (8.7-10.8), longest 18 (12-**24**) | p50 ≤ 5, p99 ≤ 20 |
| `write_pause --move-count 3 --replica-count 3`, busy | `6c76cb6` | p50 **17** (16-18); 15 (12-16) without a move | p50 ≤ 5 |
| `write_pause --file-count 200000 --move-count 2`, on tmpfs | `2e37f65` | longest 8.4 (5.2-9.4) | p99 ≤ 20 |
| `write_pause --size-bytes 2000000000 --writes-per-second 1000`, one run of 6 moves | `7c7b305` | longest 17 | p99 ≤ 50 |
| The same with 3 moves a run, busy | `6c76cb6` | longest 43 (20-**61**) | p99 ≤ 50 |
| The same with `--replica-count 3` and one move a run, busy | `6c76cb6` | 29 (18-39) | p99 ≤ 50 |
| `drain_pause`, busy | `6c76cb6` | longest 25 (22-28) | p99 ≤ 50 |
| `drain_pause --tenant-count 6 --replica-count 3`, busy | `6c76cb6` | longest 50 (39-**56**) | p99 ≤ 50 |

### Other measures

| Measure | Result | Target | Command | Commit |
|---|---|---|---|---|
| 4,000 two-file tenants off one server, no traffic, two runs | 18.0 s and 20.0 s | ≤ 20 s | `peers.drain_comparison --tenant-count 4000 --file-count 2 --size-bytes 2000 --skip-peers --requests-per-second 0` | `7593038` |
| Durable writes/s of one server | **19,200** (18,700-24,000) | 20,000 | `data_path --seconds 4` | `2e37f65` |
| The same with three members | **18,200** (16,200-18,600) | 20,000 | `data_path --seconds 4 --replica-count 3` | `2e37f65` |
| Restart with 4,000 tenants and 5 million files, nearly all empty; busy, 9 restarts | 1.03-1.30 s | ≤ 3 s | `server_resources restart` | `4c32acf` |
| RSS of that server after a restart; after traffic | 54 MiB; 60 MiB | ≤ 80 MiB | the same | `4c32acf` |
| Peak RSS while moving 20 MB, 200 MB or 2 GB | member 76 MiB, worker 38-40 MiB, for each size | constant | `server_resources move` | `7593038` |

### Separate machines

The reference tenants (seed 71) and traffic on 2-vCPU VMs at `72c21c7`, with TLS, a round trip of 2 to
3 ms, and journaled ext4 on loop devices. One run each, with 12 moves probed and the seeded rows of
only 3 tenants read back.

| `replica_count` | Machines | Rebuild time, s | Pause p50, longest, ms | p99 / idle p99 |
|---|---|---|---|---|
| 1 | 8 | 87.2 | 39, **112** | not measured |
| 3 | 12 | 98.7 | 73, **108** | 1.88 |

## PostgreSQL drain speed and write pauses

A verified drain of 64 tenants is 3.5 times as fast as `pg_dump | pg_restore` at concurrency 1,
measured on a shared machine. At concurrency 8 it is 1.7 times as fast, which misses the target of
three times: deleting the source's files takes nearly all of its time.

### Benchmark

```sh
.venv/bin/python -m benchmarks.postgres pg_dump auto --concurrency 8 --idle
.venv/bin/python -m benchmarks.postgres pg_dump auto --concurrency 1 --separate-owners
```

| Part | Value |
|---|---|
| Servers | Two real PostgreSQL 15 servers without standbys, and PgBouncer 1.18, on one machine and one disk, with `fsync` on |
| Tenant | About 4,940 files: 600 tables, 2,100 indexes, 600 sequences, 450 foreign keys and 107,000 rows. All tenants have one schema. With `--separate-owners`, each has its own owner role. |
| `auto`, `stream`, `dump` | tenantshift with that strategy; `auto` streams these tenants. Without `--idle`, each moving tenant gets a write every 5 ms through PgBouncer. The time includes the template and verification. |
| `pg_dump` | `pg_dump -Fc -Z0 \| pg_restore --single-transaction`. Like every peer, it has `synchronous_commit = off`, gets no writes and verifies nothing. |
| Every method | The time includes creating each target database and dropping its source, but no final checkpoint. Afterwards, each table's checksum and the number of acknowledged writes are checked. |
| Hardware | A 32-vCPU AMD EPYC VM; ext4 with `discard` and no journal. On the shared machine, other work used the same CPUs and disk. |

### Drain of 64 tenants

Median and range of three alternating runs.

| Concurrency | Machine | `auto` | `pg_dump` | Ratio | Commit |
|---|---|---|---|---|---|
| 8, without writes | Idle | 56.1 s (52.1-57.2) | 98.0 s (90.7-100.9) | 1.7 | `347afca` |
| 1, with writes and separate owners | Shared, load average 16-111 | 190 s (155-210) | 664 s (572-979) | 3.5 | `4df5019`; the slowest `auto` run, about `ba68cc8` |

At concurrency 1 the three pairs had ratios of 3.2, 5.1 and 3.7; the load peaked during the second
`pg_dump` run.

No other peer is clearly faster. Each cell is one scaled-down run on the idle machine.

| Peer | One tenant, 8 jobs | Eight tenants at once, 4 jobs each |
|---|---|---|
| `pg_dump` | 6.9 s | 11.4 s |
| `pg_dump-jobs` (`pg_restore --jobs`, from a file in memory) | 6.8 s | 11.5 s |
| `pg_dump-autocommit` | 7.7 s | not run |
| `pgcopydb` 0.10 | 13.1 s | not run |

### Write pause

A move's pause is its longest write, from the time at which that was due. The targets for p99 are
250 ms streamed and 2 s dumped; with this few moves, p99 is about the maximum. These runs
precede commit `3a972f0`, and had no pacing or confirmed reads.

| Strategy | Concurrency | Moves | Machine | Median | Maximum |
|---|---|---|---|---|---|
| `stream` | 1 | 3 runs of 64 | Shared, load average 28-48 | 67-90 ms | 179 ms |
| `stream` | 8 | 32, without spare copies | Idle | 96 ms | 162 ms |
| `stream` | 8 | 64 | Shared, load average 92 | 170 ms | 343 ms |
| `dump` | 8 | 16 | Shared, load average 53 | 199 ms | 334 ms |

In the 192 moves without writes on the idle machine, the source's own longest freeze was 226 ms.
The pause grows with the number of tables and sequences, because the last round checks all of them.
Under `dump` it also reads the header of every row.

### What limits it

- The gain comes from creating each database from a template of its schema. The first one or two
  moves of a schema restore it in full, so a drain of a few tenants gains little. Neither do tenants
  whose schemas differ in more than their roles.
- While a template is in use, the target also keeps one spare copy of it for the next move. Both
  count against the file budget, and are dropped after 15 s without use.
- On this file system each deleted file waits for the device. `DROP DATABASE` takes 0.7 s alone, and
  0.5 to 0.65 s per tenant when four run beside other moves. A file system that discards in the
  background was not measured.
- A move takes 6 to 7 CPU-seconds, nearly as much as `pg_dump | pg_restore`. It saves the DDL and a
  sync for each index, but inserts into existing indexes, hashes every row on both servers, and still
  dumps each schema to prove that the template fits.

### Confirmed reads

The lease costs PgBouncer's clients nothing measurable. This is
`pgbench -n -S -c4 -T3` at scale 4 through PgBouncer 1.18, to a primary with two standbys, on tmpfs on a busy
machine: the median and range of seven alternating runs.

| PgBouncer | Transactions per second | A query every 3 s |
|---|---|---|
| Stock | 14,400 (5,000-16,600) | 1.0 ms, no new login |
| Managed | 14,200 (6,800-16,400) | 1.1 ms, no new login |

### The reference benchmark

```sh
.venv/bin/python -m benchmarks.reference --driver postgres --replica-count 1 \
    --scale 0.15 --idle-seconds 12 --seed 921
```

That benchmark runs eight servers on one machine, here on tmpfs. It misses the guard
for stationary tenants, so none of these is a valid rebuild time. No run lost a write.

| | Guard | Scale 0.15, idle machine | Scale 0.15, overloaded machine | Full size, overloaded machine |
|---|---|---|---|---|
| Commit | | `1a5726b`, without the target's pacing | `9256d27` | `9256d27` |
| Seeds | | 871-873 | 921-923 | 924, twice |
| Load average of the 32 cores | | | 29-61 | 50-87 |
| Failed requests | | 0 | 0 | **2,589** of 577,974; 0 |
| Write pause p99, `stream` | 250 ms | 51 ms (51-58) | 215 ms (180-**252**) | **1.0 s; 1.3 s** |
| Write pause p99, `dump` | 2 s | 263 ms (172-293) | 899 ms (706-976) | **11.7 s**; 1.2 s |
| Lowest goodput | 80% | 100% | 93% (83-96) | **56%**; 96% |
| Stationary p99 on the worst server | | 18 ms (10-19) | 110 ms (100-228) | 1,208 ms; 208 ms |
| Its ratio to the p99 without moves | 2 | **4.3 (2.1-4.4)** | **4.3 (3.5-8.7)** | **74; 3.6** |
| Time | | 18.3 s (18.2-20.3) | 30.7 s (28.4-33.0) | 145 s; 147 s |
| Final load, from the mean | 10% | outdated | 8.0% (7.0-**11.8**) | 8.0%; 6.5% |

Cells are medians and ranges, or both full-size runs. At scale 0.15, only one or two moves of a run are
streamed. At `9256d27`, no move rolled back. The failed requests were not applied: 455 were refused with 503,
and the load generator dropped the rest because too many were unanswered. Their cause was not diagnosed.

Most of the stationary tenants' delay is competition for the one machine's CPUs: servers without a move
have nearly the same p99. With both move limits at 4, one run on the shared machine held all three guards,
with a ratio of 1.5 (`c9c8222`, seed 51). Servers on separate machines were not measured.

## Scale

The target fleet has 4 million tenants, 3,000 servers and 1,000 app servers in 13 regions. Its 20
billion files fit on no test cluster, so this page measures the control plane on one machine, and
the next section real files on many. Each figure is from one run unless it is a range. All machines
are AMD EPYC virtual machines.

### One region's control plane

```console
$ python -m benchmarks.scale --scale 1 --orchestrator-count 4 --partition
```

Commit `4ab1ae85`, on the disk of an otherwise idle 32-core machine. The two smaller sizes ran at the
same time, without `--partition`. The etcd members, orchestrators and routers are real. The servers run
the real move protocol, but store no rows, and their standbys only send heartbeats. Every connection
uses TLS. The machine's OpenSSL configuration prefers P-384, which costs a server ten times as much per
handshake as X25519.

| | Target | `--scale 0.01` | `0.1` | `1` |
|---|---|---|---|---|
| Tenants | | 15,000 | 150,000 | 1,500,000 |
| Servers of 3 members, and routers | | 10 | 100 | 1,000 |
| From starting all members at once until all servers are healthy | | 2.0 s | 2.0 s | 20 s |
| Tenants created per second | | 6,400 | 14,100 | 16,300 |
| Moves per second, draining 3, 10 and 10 servers | ≥ 500 | 522 | 731 | 669 |
| CPU per move of all orchestrators, idle work included | | 3.1 ms | 2.3 ms | 3.8 ms |
| etcd CPU per move | | 2.9 ms | 1.8 ms | 2.1 ms |
| Cores that an idle orchestrator uses | | 0.03 | 0.08 | 0.17 |
| Drain of 4,000 tenants | ≤ 20 s | 9.7 s | 12.8 s | 13.9 s |
| From handoff to a router's cache, p99 | ≤ 1 s | 0.02 s | 0.09 s | 0.73 s |
| Orchestrator RSS | ≤ 1 GiB | 118 MiB | 206 MiB | 368 MiB |
| Orchestrator start, until it reports all servers healthy | ≤ 5 s | 2.1 s | 2.4 s | 2.6 s |
| Longest stall of a drain when its orchestrator is killed | ≤ 5 s | 2.5 s | 3.1 s | 3.8 s |
| Slowest of `status`, `servers`, `tenant show` | ≤ 1 s | 0.43 s | 0.44 s | 0.45 s |
| Read p99 with every route cached | | 2.8 ms | 3.1 ms | 4.1 ms |
| Read p99, 0-5 s after all routers restart | | 4.0 ms | 39 ms | 761 ms |
| Read p99, 5-10 s after | | 3.3 ms | 9.7 ms | 9.6 ms |
| Read p99, 30-35 s after | as cached | **4.1 ms** | **7.0 ms** | **7.2 ms** |
| Failed reads, failovers and lost leases meanwhile | 0 | 0 | 0 | 0 |
| etcd database; RSS of a member | | 37; 290 MiB | 163; 1,087 MiB | 1,110; 5,134 MiB |
| `audit` | | 0.6 s | 3.7 s | 29 s |

Bold figures miss their target.

- One orchestrator runs all moves, so the speed of one core limits their rate. Beside other work, at a
  load average of 80, the full size made 416 moves a second and needed 26 s for the drain (`66594c1`).
- Each router reads 10 times a second from 200 tenants. After 30 s it still meets tenants for the first
  time, so its p99 includes one lookup.
- The routers share 12 processes, whose connections to the servers survive the restart. Opening those
  12,000 connections under traffic took 10 s, and over 1% of the reads of the first 5 s failed.

#### A partition

`--partition`, which needs root, isolates the control plane for 30 s during a drain, while all routers
restart. Every connection across the partition then repeats its handshake, so recovery takes as long
as the spare CPU needs for those. The last column runs a whole region on three cores: `taskset` and
`--scale 0.167 --tenant-count 40000 --orchestrator-count 3` at `cabf3661`, median and range of three runs.

| After the partition ends | 1,000 servers, 32 cores | 167 servers, 3 cores |
|---|---|---|
| Last failed read | None | 15 s (13-16) |
| First handoff | 1.0 s | 18 s (16-21) |
| Every orchestrator reports all servers healthy | 8.3 s | 15 s (13-16) |
| Failovers | 0 | 0 |

Standbys reconnect last. In a region of 167 servers or more, an orchestrator can show them as unhealthy
for 25 s after a partition or its own restart. `python -m benchmarks.scale.partition` isolates the
control plane of a small cluster of real servers.

#### Tenants alone

`python -m benchmarks.scale.tenant_count --tenant-count N` at commit `4ab1ae85` makes the same moves in
both catalogs. Both ran at the same time, for 10 minutes, on tmpfs, at a load average of about 100.

| 200 servers | 150,000 tenants | 1,500,000 tenants |
|---|---|---|
| Orchestrator CPU per move | 2.2 ms | 2.2 ms |
| etcd CPU per move, which should not grow | 1.9 ms | **2.5 ms** |
| An idle orchestrator's CPU per heartbeat | 0.49 ms | 0.51 ms |

A move sends the same requests at both sizes, but etcd's garbage collections and compactions visit every key.

#### A million moves

`--scale 0.05 --soak-moves 1000000` at commit `99baf509`, on tmpfs, beside other work. The final audit
found no mismatch. The database file keeps the size that it needed between any two compactions.
That probably explains its late growth: the rate rose from about 440 to 520 moves a second.

| Moves | 103,000 | 406,000 | 691,000 | 1,014,000 |
|---|---|---|---|---|
| Orchestrator RSS | 215 MiB | 227 MiB | 230 MiB | 234 MiB |
| Orchestrator file descriptors | 266 | 266 | 266 | 266 |
| etcd database | 356 MiB | 634 MiB | 688 MiB | 745 MiB |
| RSS of an etcd member | 1,619 MiB | 2,574 MiB | 2,494 MiB | 2,867 MiB |

#### Thirteen regions

`python -m benchmarks.scale.regions` at commit `4ab1ae85` runs 13 control planes and 3,000 such servers,
nearly without tenants, on one idle 32-core machine. In three rounds of three commands, the slowest
`status` took 0.64-0.72 s, `servers` 0.50-0.56 s, and `tenant show` 0.38-0.43 s.

### App server

`python -m benchmarks.app_server`, three runs before commit `dc9d621` on one idle 32-core machine,
with 30% writes and no TLS: 16,100 to 17,800 requests a second from one process
of 38 MiB. The target is 8,000.

### Catalog stores

`python -m benchmarks.catalog_store`, before commit `dc9d621`, on one 8-core machine. A transaction has
20 conditions and 20 writes of 300 bytes.

| | SQLite | etcd |
|---|---|---|
| Median commit latency, one client | 1.3-1.9 ms | 4.7-5.9 ms |
| Commits per second, 16 clients | 1,860-2,184 | 936-976 |
| Outage when each member in turn is paused | | 0.03-2.0 s |
| Outage when each member in turn is killed | | 1.2-1.6 s |
| Outage when all members crash and restart | | 3.9 s |

### Workflow peer

```console
$ python -m benchmarks.scale.orchestrators
$ pg_virtualenv -o fsync=on python -m benchmarks.dbos_peer
```

One after the other at commit `f36a02f`, on one idle 32-core machine, with both stores on its disk.
The orchestrator drains ten of 100 servers that store no files. DBOS 3.9.0 runs workflows of six empty
steps at its best concurrency. Median and range of three runs:

| One process | Completed per second | CPU for each |
|---|---|---|
| Orchestrator: moves (target: 200, and twice DBOS) | 547 (455-606) | 1.7 ms (1.5-2.1) |
| DBOS: workflows | 125 (112-143) | 8.0 ms (7.0-8.9) |

The first command also erases etcd. Rebuilding the catalog of 30,000 tenants took 8.5 s.

## Runs on many machines

These runs use real processes and files, etcd, TLS and default move settings. "Scale"
measures the control plane alone. Each figure is from one run, and bold figures miss their target.

The machines are AMD EPYC VMs with Python 3.11.7, whose speeds differ by up to 2×. Their
network is tunnelled, uses their cores, and has a round trip of about 3 ms, so a request takes about
14 ms without any move. The load generator connects to each app server before it starts.

### One region on 61 machines

Deploy servers with the label `pool = "main"`, and one more host for the traffic.

```console
$ tenantshift tenant seed tenants.csv
$ python -m benchmarks.region_campaign sample-disks samples --interval-seconds 15 &   # database hosts
$ python -m benchmarks.region_campaign run tenants.csv history --pool main --max-unavailable 18 --no-finish \
    --requests-per-second 1890 --idle-seconds 50 --max-probed-moves 1 --checked-tenant-count 10
$ python -m benchmarks.region_campaign report history START:END...   # outside these faults
```

Each database machine has 3 cores, ext4 on a loop device, and three members of different servers. Each
server starts with 20 tenants of 5,000 files and 25 MB. Traffic is Zipf over the tenants, and averages
35 requests a second per server.

| Database machines | Commit | Servers rebuilt at once | Moves per second in the first 120 s | Of linear (target: 80%) |
|---|---|---|---|---|
| 15 | `99baf509` | 5 | 4.3 | |
| 27 | `99baf509` | 9 | 7.0 | 91% |
| 54 | `292747d4` | 18 | 14.5 | 95% |

The largest size repeated its campaign for 30 minutes, with 21 faults. Random single machines had 9
power losses, 4 partitions, 3 pauses and 2 slow disks, and the control plane was isolated 3 times for
30 s. The last three rows exclude each fault and the 15 s after its repair.

| | Target | Result |
|---|---|---|
| Moves per second, faults included | ≥ 10.4 | 14.0; 9.0 to 18.7 by minute |
| Acknowledged writes; violations; `audit` mismatches | | 1,344,220; 0; 0 |
| Fullest disk sample | ≤ 170,000 inodes | 165,201 |
| Failed requests | | 22 of 3.8 million |
| Longest write outage | ≤ 5 s | 1.6 s |
| Write pause of 159 probed moves | p99 ≤ 50 ms, max ≤ 1 s | Median 64 ms, **p99 146 ms**, max 192 ms |
| Write goodput of a moving tenant | ≥ 80% | 100% |
| p99 of stationary tenants, against about 24 ms without moves | ≤ 2× | 1.95× on the worst server, 1.4× on the median one |

The freeze alone has a median of 39 ms here: it takes three replicated commits and two more round
trips. With a third of the servers out at once, a campaign moves each tenant 1.7 to 1.9 times, and the
rate counts every move. The database machines' CPUs were about half busy.

### The whole fleet

```console
$ python -m benchmarks.whole_fleet generate fleet.toml HOST...   # prints each region's traffic host
$ tenantshift certificates fleet.toml
$ tenantshift up fleet.toml --host HOST                          # on every host; wait for all
$ python -m benchmarks.whole_fleet seed REGION                   # on each traffic host
$ python -m benchmarks.whole_fleet cache-routes REGION           # on each database host
$ python -m benchmarks.region_campaign sample-disks samples --interval-seconds 30 &   # likewise
$ python -m benchmarks.whole_fleet rebuild REGION history --duration-seconds 140      # traffic hosts
$ tenantshift audit --region REGION
$ python -m benchmarks.whole_fleet report HISTORY...
```

Commit `4d013ec`, on 253 machines with 1,314 cores.

| | Real | Scaled down |
|---|---|---|
| Processes | 13 regions, 3,000 servers of 3 members, 1,006 app servers | 198 machines of 6 cores each run 45 members and 5 app servers |
| Tenants | 4 million directories on each of 3 members; 1.5 million in the region of 1,000 servers | The 900 servers that are rebuilt, a third at a time, hold 16 tenants of 5,000 files and 5 MB. The other tenants are empty. |
| Traffic | 6,000 requests a second, Zipf over 18,600 tenants | Every app server has cached their routes. The rebalancer is off. |
| Disks | ext4 | Only the 3 machines that lose power have a journal and a device that drops unsynced writes. It is small, so only 2 of their members hold large tenants. |

After 70 s of campaigns, the largest region's control plane was isolated for 36 s. Within the next
10 s, three database machines lost power for about 20 s, one of them in that region.

| | Target | Result |
|---|---|---|
| Moves of 5,000-file tenants per second, faults included | ≥ 100 | 115 (15,820 in 137 s) |
| Acknowledged writes; violations | | 550,367; 0 |
| `audit` mismatches in 4 million tenants | 0 | 0, in 37 s |
| Fullest disk sample | ≤ 140,000 inodes | 135,130 |
| `status` during the campaigns; median and range of 5 | ≤ 1 s | 0.56 s (0.49-0.88) |
| `servers`; `tenant show` | ≤ 1 s | 0.48 s (0.44-0.59); 0.30 s (0.26-0.32) |
| Largest orchestrator RSS | ≤ 1 GiB | 588 MiB |
| Route lag that the largest region reported, 19 samples before the faults | p99 ≤ 1 s | **1.06 s** once, otherwise up to 0.32 s |
| Write pause in the ten regions without a fault, 326 probed moves | p99 ≤ 50 ms, max ≤ 1 s | **Medians of 62 to 84 ms**, max 250 ms |
| Failed requests in those regions | | 0 |
| Longest write outage, and pause, from a power loss alone | ≤ 5 s | 3.1 s; 4.0 s |
| From starting all hosts at once until healthy | | 32 s for the largest region, 16 to 19 s for the others |

In that run a server could not replace a member without its control plane. In the isolated region, 142 of 6,200
active tenants therefore had a write outage, of up to 38.5 s, and 0.5% of the run's requests failed.
All 1,000 servers were in sync 10 s after the partition ended.

The disks were 80% busy and the database machines' CPUs 60%. In the largest region the orchestrator
that runs the moves used a whole core, at 40 moves a second. The campaigns were cancelled before they
finished, and the run was too short to measure the latency guard of stationary tenants. Afterwards,
each region checked the last 20 routes on every app server, and all seeded rows of 3 moved tenants.

## The planner

All fleets here are generated, with log-normal sizes and loads, and their moves are simulated. The
seeds were not used for tuning. Times are from a 32-vCPU AMD EPYC VM at a load average of 27 to 50.
The counts of moves and bytes are from commit `ab11be6`, and the times are from before `05c23eb`.

### Balance quality

`python -m benchmarks.planner.balance_quality`, mean of 20 seeds. In all 80 fleets the busiest
server ended within 5% of the larger of the mean load and the hottest tenant. The greedy planner
repeatedly moves the largest tenant that helps.

| Servers, tenants | tenantshift | Greedy, same goal | Greedy, busiest server only |
|---|---|---|---|
| 8, 160 | 35 moves, 0.67 GB | 43 moves, 1.17 GB | 20 moves, 0.60 GB |
| 20, 2,000 | 85 moves, 2.3 GB | 111 moves, 4.8 GB | 68 moves, 3.2 GB |
| 50, 20,000 | 267 moves, 7.8 GB | 357 moves, 18.4 GB | 220 moves, 13.1 GB |
| 100, 150,000 | 384 moves, 13.0 GB | 471 moves, 33.4 GB | 345 moves, 26.3 GB |

The last column makes fewer moves, but leaves servers up to 21% above the mean file count.

### Moves per tenant in a campaign

`python -m benchmarks.planner.campaign_moves`: 50 servers, range over 3 seeds and over 70% and 90%
file use.

| Tenants per server | One at a time | Three at a time | A separate rebuild for each server |
|---|---|---|---|
| 1,300 | 1.03 | 1.09 | 1.59-1.65 |
| 100 | 1.04-1.05 | 1.10-1.11 | 1.80-1.89 |

Fewer tenants per server, or a larger fraction of the servers out at once, takes more.

### Speed and accuracy

| Measure | Result | Command |
|---|---|---|
| One balance round, 1,000 servers and 1.5 million tenants, inventories in memory | 1.5-4.2 s; at most 0.2 s between yields to the event loop | `python -m benchmarks.planner.planning_round` |
| One drain plan in that fleet | under 0.1 s | the same |
| `plan`, 4 million tenants, 3 worker processes, one run each | 128 s and 1.4 GiB with `--max-unavailable 3`; 163 s and 1.5 GiB with 30 | `generate-inventory`, then `plan` |
| `plan` against one reference benchmark run, given the rate of a drain under traffic | 42.0 s estimated, 46.3 s real on an idle VM at `7593038`: 9% low | `python -m benchmarks.planner.reference_estimate 21 1 --fleet-files-per-second 7050 --conversion-seconds 0.2` |

## PostgreSQL recovery

`sudo pytest -m '' -rP tests/postgres/test_{cutover_faults,partitions}.py` injects each fault at 11 steps
of a cutover, and promotes a standby of each side there. At commit `9256d27`, none of the 341 cases had a
lost write, a second writer or a stale read. These are the longest gaps between writes through PgBouncer
in that run, with PostgreSQL 15, data on tmpfs, and other work on the same 32 cores.

| Process | Killed | Paused | Partitioned, also one way |
|---|---|---|---|
| One agent, not restarted | 1.7 s | 4.6 s | 5.8 s (from its server, for 7 s) |
| One sidecar, not restarted | 1.7 s | 2.4 s | 2.4 s (both, from an agent, for 7 s) |
| All orchestrators, not restarted | 0.8 s | 0.5 s | |
| PostgreSQL or PgBouncer, restarted at once or repaired after 7 s | 2.9 s | 8.5 s | 8.8 s |

With a primary and its agent cut off for good, the first write succeeded a median of 5.6 s after the
promotion, and at most 8.4 s.

## Fault runs

At commit `f8bc7a67`, all 100,000 schedules from seed 7000000 passed, with 15.9 million acknowledged
writes and 468,000 handoffs. They take about 27 core-hours.

### The fault harness

These are single runs of commit `64149f24`, with the data on tmpfs, on a 32-vCPU AMD EPYC VM at a load
average of about 70. None had a violation.

| Options | Faults | Moves | Acknowledged writes | Longest write outage | Longest response |
|---|---|---|---|---|---|
| `--seed 13101` | 30 | 1,212 | 97,095 | 1.7 s (paused primary) | 1.7 s |
| `--seed 13102 --catalog sqlite` | 30 | 82 after the catalog's loss | 72,168 | 1.7 s | 1.6 s |
| `--seed 13103 --overlap-count 4 --fault-seconds 3` | 30 × 5 | 644 | 68,641 | 6.8 s | 4.51 s |
| `--seed 13104 --driver postgres --tenant-count 8` | 39 | 378 | 127,803, and 63,985 by SQL | 8.5 s from a PostgreSQL primary and 10.9 s from the only PgBouncer, each failed for 7 s; otherwise 3.1 s | 4.51 s |

### Separate machines

The runs below used AMD EPYC VMs with 1 to 3 vCPUs. Besides the database machines, there were 3 for
etcd and the orchestrators, 1 or 2 for app servers and 1 for the traffic. They had TLS, ext4 on loop
devices, and a tunnelled network with a round trip of 2 to 3 ms. A power loss drops unsynced writes.

### A rolling rebuild of 31 minutes

One run of commit `400d067`, with `pacing_delay_ms = 15`: 9 machines, 9 servers of 3 members, 36 tenants of
5,000 files, 324 of 200 files, and 800 requests/s besides the probes.

| Fault | Count | Longest write outage |
|---|---|---|
| Power loss of one machine | 12 | 2.0 s |
| Partition of one machine or link, 5 of them one-way | 12 | 1.7 s; 2.2 s for an app server, with a client timeout of 2 s |
| Pause | 6 | 1.8 s |
| Disk limited to 20-100 operations/s | 4 | 3.3 s |
| Clock step of an hour, and back | 3 | Below 1 s |
| 20% packet loss, with delay, duplicates and reordering | 1 | 1.7 s |
| A database machine and a catalog machine replaced by empty ones | 2 | 1.7 s |
| The whole control plane isolated for 30 s | 1 | Below 1 s |
| All 9 database machines without power for 6 s | 1 | 15 s |
| All 14 machines of the fleet without power for 13 s | 1 | 29 s |

There was no violation, and no operator was needed. All 8,132 moves succeeded, none of 753,740
acknowledged writes was lost, every seeded row was intact, and `audit` found no mismatch. The fullest
disk sample had 37,805 inodes, with a budget of 38,000.

### Power loss with each driver

Each column is one run of commit `64149f24` for 5 minutes, on 5 database machines, with tenants of
1 MB. Neither had a violation or an `audit` mismatch. Machines were off for 6 to 8 s.

| | Stand-in | PostgreSQL 15 |
|---|---|---|
| Options, besides `--request-timeout-seconds 5 --max-probed-moves 1` | `--seed 13105 --requests-per-second 200` | `--seed 13106 --requests-per-second 60 --sql-tenant-count 12` |
| Servers of 3 members; tenants; files of each | 5; 60; 300 | 3; 12; 400 |
| Power losses of one machine; of all database machines; of all but the traffic host | 7; 1; 2 | 6; 1; 1 |
| Other faults | 1 partition, and the lost disks below | 1 partition |
| Moves | 817 epochs issued | 137, and 9 rolled back |
| Acknowledged writes | 45,534 | 36,256, and 49,494 by SQL |
| Longest write outage from one machine | 1.5 s | 15.9 s from a primary |
| The same from a power loss of many | 13.5 s | 19.7 s |
| Fullest disk sample | 5,511 of 5,600 inodes | |

The stand-in run also emptied one database machine and then all three etcd members, while a second
database machine was paused for 26 s and a third had just missed writes. Tenants waited for up to
27.7 s, and no write was lost.

A PostgreSQL run of commit `9256d27f` with `--seed 12106` also had two standby promotions, and no
violation. Its longest outages were 10.3 s from a primary, 6.7 s with a promotion after 2 s, and
12.7 s from a power loss of many machines.
