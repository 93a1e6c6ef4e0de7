# access-15: a tenant edited the template of other tenants

- **Found by** the access tester, a model.
- **Symptom.** A moved tenant had a view that another tenant had written.
- **Cause.** A template is a renamed import, which its tenant owned.
- **Fix.** The agent's role owns every database that a restore or a template copy creates, at no cost.
- **Test.** `test_no_tenant_owns_a_template_or_spare` in `tests/postgres/access/test_ownership.py`.
