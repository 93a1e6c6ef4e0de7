# A failing etcd member blocks the other two

Found by a model that tested the deployment, by reading.

**Symptom.** After all members restarted, one that could not inspect its data or bind its port kept the catalog down.

**Cause.** Its supervisor answered, so the others waited for its position, or for it to start the cluster.

**Fix.** A status counts consecutive failures. After three, the member counts as absent: two members with data proceed
after 5 s. A timeout was rejected, because inspecting a large database is slow.

**Cost and remainder.** As with an absent member, commits are lost if one of the other two has an old disk. The new
boot ID makes the servers detect that.

**Test.** `tests/faults/test_failing_etcd_member.py`.
