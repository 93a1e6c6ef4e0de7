# extended-5: Three equal schemas shared no template (open)

**Found by** `test_tenants_with_their_own_roles_share_a_template[15-17-dump]`, once, at load average 95. The moves succeeded, so only speed is affected.

**Cause.** Unknown. The three tables' OIDs were 140 apart, as after consecutive restores. The agents logged no takeover and no failed patch.

**Attempt.** A model repeated the three moves nine times with each decision of the template cache logged. All shared a template.
