# Zones

## The problem

Validation required only different host names, so one zone could hold a server's majority without a warning. Every primary started on its server's first host.

## Placement

Each host reads the fleet file by itself, and a new host has no earlier state. A member that changes its host starts with an empty directory.

| Option | Result |
|---|---|
| Only validate explicit lists | Safe, but the operator writes three names for each of 1,000 servers. |
| Rendezvous hashing | Each new host moves members. |
| Store the placement in the catalog | The catalog's own members need one first. |
| A command that rewrites the file | It needs a TOML editor, or loses the comments. |
| **Place servers in file order on the least used hosts, and refuse an edit that would move a member** | Chosen. |

Appending a server changes no earlier one, and neither does appending hosts while no host has two members. For any other edit, `up` compares with its stored fleet, and prints the `hosts` lists that keep the layout.
A new host instead asks the running hosts whether one of them has its member.

Explicit lists are never changed. Only the initializing member alternates between zones, which takes effect at a server's creation or conversion. The first version rotated `--instances` for that,
but the failure detection pairs that list with the etcd members by index, so it is a separate flag.

Primaries do not return to their zones after a failover, because each switchover interrupts a server's tenants.

## Where zones are stored

A server's zones are among its settings in the catalog, so `up` edits them, and backups and recoveries keep them, without new code. Those of the control plane are a flag of the orchestrators.
A flag for all hosts would have needed their restart for each new server, and would approach the size limit of one argument at 3,000 hosts.
