# Restarting and adding gateways

## A restart

`restart` gave open transactions 5 s, disconnected every client, and refused logins until the new process listened. An application without retries failed
once for each pooled connection.

| Option | Result |
|---|---|
| Disconnect idle clients, and rely on the URL's fallback | Each client still gets an error at its next statement. |
| Pass each client's socket and state to the new process | OpenSSL cannot export a session, and a fleet with hosts requires TLS. Every release would also have to read its predecessor's state. |
| **The former process keeps its clients until they leave** | Built. The price is a second process, with the former code and settings, for up to `drain_timeout_s`. |

The listening socket is passed over a Unix socket, so waiting logins stay in its queue. With `SO_REUSEPORT`, closing the former socket would reset them.
A replacement that fails at its start, as with a bad certificate, has not asked for the socket yet, so the former process keeps serving.

The former process must still pause for cutovers and receive cancel requests. A port of its own would have to be open in every firewall, so the new process forwards
both. Each former process holds a lock on a file with its address, which also tells the launcher that it is not the gateway any more. It has its own
[quota](gateway-connection-budget.md). The handover waits up to 5 s for running cutovers, because the RPC port is closed for an instant.

## Adding a gateway

A URL ranks the gateways by a hash of their addresses and the tenant's name, so a new gateway changed `2 / count` of the printed URLs.

| Option | Result |
|---|---|
| An assignment for each tenant in the catalog | It adds a record for each tenant, and a rebuilt catalog has none. |
| A setting of the tenant's database | It survives everything, but existing tenants would get it at their first `tenant list`: a write by a read-only token, possibly during a move. |
| Rank only the first gateways, for ever | No tenant would ever use a new one. |
| **Rank the gateways that existed when the tenant was created** | Built. A tenant's ID already has its creation time, is stored on its server, and follows its moves. |

Each gateway stores when it first saw each address in its list, and orchestrators take the earliest report. The first gateways are in the first list together, so they have one time,
whichever host starts first. A gateway joins 60 s after that time, which covers clock skew and its first announcement.

The price is that a new gateway takes no load from existing tenants, unless their applications are pointed to it. Every gateway serves every tenant, so that works.
