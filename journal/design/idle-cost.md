# What an idle member costs

## Problem

The whole fleet puts 40 to 50 members on a 4-core machine whose network is tunnelled. On such a
machine an idle member took 0.006 cores, and its packets 0.009 more. For 9,000 members that is 135 of
about 850 cores.

## Changes

`python -m benchmarks.server_resources idle --tenant-count 1500 --replica-count 3`, with two
orchestrators and no TLS, on a busy 32-vCPU VM. The versions ran at the same time. Milliseconds of CPU
per second, median (range) of 3 runs; each row adds one change.

| Version | Primary | Standby | Wake-ups per second |
|---|---|---|---|
| `6f6e2dc` | 4.5 (4.3-4.8) | 2.3 (2.2-2.3) | 11 and 8 |
| No gate for a tenant without requests | 3.1 (2.9-3.2) | 2.2 (2.1-2.6) | 12 and 8 |
| One confirmation a second instead of four | 1.5 (1.5-1.6) | 1.3 (1.3-1.3) | 5 and 5 |

Creating a tenant also created its gate, and each usage report updated the rate meter of every gate.
That still costs about 1 µs for each tenant that has had a request.

Each confirmation is three packets, because the reply's acknowledgement has no data to travel with.
The lower rate applies only after a second without a commit or read, and the primary announces it, so
a server with traffic detects failures as before. The longest write outage of 30 seeds in virtual time:

| Fault of the primary | Within a second of a write | Idle |
|---|---|---|
| Exit | 0.49 s | 1.24 s |
| Pause or partition | 1.50 s | 2.25 s |

## Measured and left

| Suspect | Finding |
|---|---|
| An idle app server | 0.13 ms of CPU and 0.3 wake-ups per second; 23 MiB private |
| A member's private memory | 32-33 MiB |
| Workers and the scrub | An idle member has no worker, and the first scrub starts after an hour. |
| Creating 1,500 empty tenants | 0.25 s of CPU on the primary and 0.07 s on a standby |
| Starting a member | 0.4-0.6 s of CPU. About 0.05 s and 4 MiB are `rich`, which `structlog` imports if it is installed. |
| `PYTHONDONTWRITEBYTECODE=1` in the machine image | With an editable install, every member and worker compiles the package again. `python -m compileall src` prevents that. |
| An interpreter built with profile-guided optimization | 8% fewer instructions per write |
