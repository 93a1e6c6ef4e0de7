# A tenant got another tenant's definitions

Found by a model that tested PostgreSQL copies.

- **Cause:** A prediction was checked by a template name that another schema had reused.
- **Fix:** The copied fingerprint is compared.
- **Cost:** None.
- **Test:** `test_templates.py`: `test_tenant_keeps_its_schema_if_its_predicted_template_is_replaced`.
