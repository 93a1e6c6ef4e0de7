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

**Remainder.** A catalog can lose the stored list. A running orchestrator still remembers it, and the next lookup stores it again. A duplicate therefore needs a catalog loss, and a restart of the
orchestrator with flags from before the region, between two of that region's creations. A periodic announcement would only shorten that window.
`test_rebuilt_catalog_refuses_a_name_of_a_region_that_was_added_later` is its expected failure.

**Tests.** `tests/operator/test_regions.py`, `tests/unit/orchestrator/test_name_reservations.py`, `tests/postgres/adoption/test_names_across_regions.py`.
