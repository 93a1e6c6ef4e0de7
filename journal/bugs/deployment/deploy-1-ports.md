# deploy-1: Hosts disagree on ports

Found by a model that tested the deployment.

**Symptom.** A replaced machine computed other ports than its peers, and its PostgreSQL instances did not start.

**Cause.** Each host allocated every host's ports from the edits that it had seen.

**Fix.** Every process of a host serves the stored ports at `base_port` + 9, and `up` reads them from the other hosts.
A host decides its own ports, so stored ones never change. One that lacks a port takes it from the others, first from
those of the same server.

Hashing names would give a replaced machine of an existing fleet other ports. The catalog cannot hold them, because it
may have been on the lost machine.

**Cost and remainder.** One more port between hosts. A silent host delays `up` by up to 5 s. A replaced host that
starts while all others are down still computes its own ports, until its next `up`. It cannot be told from the first host of
a new fleet, which must start alone, and the fleet file does not record the order of its edits.

**Test.** `tests/operator/test_fleet_edits.py`: `test_replaced_host_gets_the_ports_that_the_others_use`,
`test_host_that_skipped_an_edit_agrees_on_ports`.
