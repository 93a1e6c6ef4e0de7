# The background scrub

## Problem

Files were verified only when a request or a transfer read them. A standby serves neither, so damage
on it stayed unnoticed until a failover or a lost disk made it the only source.

## Options

Only the last was built.

| Option | Problem |
|---|---|
| Compare the members' digests | A digest comes from the log and the manifest, so it says nothing about the files. |
| A job in a worker process | A slow pass keeps a 40 MiB worker alive for days, and a copy runs one job at a time, so its flushes would wait. |
| Load every table through the table cache | Parsing takes about 2 µs of the event loop for each record, and evicts the indexes of hot tables. |
| CRC-32 of each table in the member, one chunk at a time | A concurrent compaction looks like damage. |

A mismatch therefore only causes the check that a failed read causes, which already tells compaction
from damage, and the repair is the existing one. The simulation scrubs every second in half of its
schedules.

## Details that matter

- A read from the page cache proves nothing about the device, and each pass would keep the pages
  cached for the next. The scrub evicts a chunk before it reads it.
- Progress is not stored. The copies are visited in random order instead, so restarts do not always
  cut off the same ones.
- Stopping during bulk work would starve the scrub on a server that always flushes. It runs at a
  tenth of its rate then.
- `EIO` marks a file for repair only if there is another member. On a single member the mark would
  turn a temporary error into a 503 that lasts until a restart.
