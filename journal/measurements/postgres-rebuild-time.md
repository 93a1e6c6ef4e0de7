# Where the time of a PostgreSQL rebuild goes

## Questions for separate machines

On one machine all servers share a disk, and a standby shares its primary's cores. So these need many machines:

1. Before the redesign: when several servers are rebuilt at once, are the machines computing, on disk or waiting? How far
   is the rebuild from the hardware's limit, and from the script's time on such machines?
2. With staging: which step is the bottleneck when each instance has its own cores and disk, and a round trip takes 2 ms?
   What does `fsync = off` gain there?
