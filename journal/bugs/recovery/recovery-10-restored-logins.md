# recovery-10: A restored tenant's role stays `NOLOGIN`

Found by a model that tested recovery.

**Symptom.** After `tenant delete`, a restore and `tenant adopt`, a role with access through `PUBLIC` could not log in.

**Cause.** The deletion disabled it, and only the dropped database's OID recorded its use.

**Fix.** A deletion records the tenant's login roles by its name and owner. An adoption with both enables and lists
them. For any other disabled role, `tenant roles --add` names the statement that enables it.

**Test.** `tests/postgres/access/test_revocations.py`.
