# runbook-3: `restart` did not repair a two-instance server after a host was replaced

**Found by** the `runbook` tester, a model. On the surviving host, `restart` refused to stop the agent, and the server had no primary.

**Cause.** That host's instance needed the new addresses to become healthy. But the agent came first, and no healthy member is
stopped while another one is not ready.

**Fix.** While addresses change, a server's members that are unhealthy and have outdated flags restart first, together with the
stopped processes. The check of redundancy is unchanged.

**Cost and remainder.** One more health check for each outdated member. With three instances, `restart` is still refused until the new
one has finished its clone, as intended.

**Test.** `test_restart_repairs_a_server_whose_other_host_was_replaced` in tests/postgres/operations/test_replaced_hosts.py.
