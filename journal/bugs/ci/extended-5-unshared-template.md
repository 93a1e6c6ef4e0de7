# extended-5: Three equal schemas shared no template

**Found by** `test_tenants_with_their_own_roles_share_a_template[15-17-dump]`, once, at load average 95. The moves succeeded, so only speed was affected.

**Probable cause.** The test depended on the one before it. A template is named after its schema, so that schema gets no new one while an expired
one is being dropped. A model delayed that drop with a lock, and got the same result: three consecutive restores, with OIDs about 140 apart.

**Fix.** That test and the one of spare copies first wait until the target has no template. Their assertions are unchanged.
