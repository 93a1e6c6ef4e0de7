# Data tokens for one tenant

**Problem (W7).** One data token opened every tenant.

| Option | Result |
|---|---|
| Store a random token for each tenant | Every app server and member would need up to 1.5 million secrets, and the catalog to learn a new one. |
| **Derive it from the data token by HMAC** | Chosen. It needs no state, works without the control plane, and is rotated with the data token. |

The token starts with its tenant's name, so that a valid token on another tenant's path gets 403 and a forged one 401. The fleet's token still skips the check after its first use.
A tenant's token is never remembered in that way, because it would then open every path.

**Limits.** One token cannot be revoked by itself, and it also opens a later tenant of the same name. Binding it to the tenant's identity would make each check depend on a route
lookup, which an unauthenticated client could then trigger. RPC accepts only the fleet's token, because the router library lists all routes.

**Tests.** `tests/unit/runtime/test_data_api.py`, `tests/operator/test_tenant_tokens.py`.
