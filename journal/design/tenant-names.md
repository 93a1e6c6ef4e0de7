# One tenant name in the whole fleet

**Problem (W15).** A creation skipped a region that did not answer, and an orchestrator that restarted with old flags forgot a new region. Both gave two regions a tenant of one name.

**Decision.** A creation, adoption or revival needs every other region's answer. Only that loses regional independence; repeating the creation of an existing tenant does not.

| Option | Result |
|---|---|
| Keep reservations in memory, and require every orchestrator's answer | One dead orchestrator would stop signups in all 13 regions. |
| Keep them in memory, and accept any one answer | A paused orchestrator can hold a reservation that the others do not know. |
| **Store reservations in the catalog, and accept any one answer** | Chosen. It costs two commits for each request, and none in a fleet of one region. It also ends the 3 s wait for a silent orchestrator. |

A crashed request leaves its reservation. A lookup revokes one that is 30 s old and has a name that it asks for. That is safe at any age, because each transaction of the request
reads the reservation. A region whose catalog may lack tenants, as during a recovery, does not answer; before, it called every name unused.

A region announces itself with each lookup, and the receiver stores that before it answers. Storing it had been rejected because a removed region would block creations for ever, so
`region forget` now exists. The command line's own check of new regions is deleted.

**A lost catalog.** The list of regions was first a record of its own, which only a running orchestrator could restore. A periodic announcement would have shortened that window without closing it.
The list is now an entry of the roster, which every server stores, a rebuilt server receives again, and a recovery merges. A lookup that changes the entry is answered only after a server has stored it and can detect an
older catalog. A creation fails if the entry gains a region that it has not asked, because a recovery can finish between its lookup and its commit.

## What remains

In run A, region `us` announces itself. Then the catalog of `eu` and each of its servers that stored that lose their disks, or it has no server, and its orchestrators restart with flags that lack `us`.
In run B, `us` never existed. Every process and disk of `eu` has the same state in both, and in B it must create tenants. Nothing that `us` sends can be relied on, because it may be cut off.

**Tests.** `tests/operator/test_regions.py`, `tests/unit/orchestrator/test_name_reservations.py`, `tests/postgres/adoption/test_names_across_regions.py`.
