# ops-8: A capital letter in a host's name prevents every promotion

Found by a model that tested the operator's tools.

**Symptom.** After one kill of the primary, the server had none.

**Cause.** Patroni lowers the host in `primary_conninfo`, and the promotion rule compared it with the fleet file's
spelling. No standby counted as a witness.

**Fix.** The launcher gives every process its addresses in lower case. The stored ports keep their keys.

**Cost and remainder.** Such a fleet needs one `restart`.

**Test.** `tests/unit/launcher/test_host_addresses.py`: `test_addresses_are_in_lower_case`.
