# Throttling a tenant's writes

A tenant that writes faster than its copy never cuts over, so the source asks the gateways to slow it. These options were compared by reasoning, not measured.

| What is limited | Result |
|---|---|
| Rows per second, from command tags | The source knows its deficit in bytes, and the limit must be divided among the gateways. |
| A fixed delay for each transaction | A statement of 26,000 rows and one of a single row wait equally long. |
| **The share of time: each write transaction takes `slowdown` times as long** | Built. It needs no coordination, and the heaviest writers wait longest. |

| Where the client waits | Result |
|---|---|
| Before its transaction | The gateway cannot know whether a statement will write. Remembering writers delays their reads, and a client that reconnects escapes. |
| Within its transaction | It holds its locks meanwhile. |
| **At the ReadyForQuery that follows its commit** | Built. The backend stays occupied, so a pool of held writers also bounds an open-loop tenant. |

Command tags do not show a function that writes during a `SELECT`, so a request can include reads. A pipeline's later transactions have already been sent, so the
throttle delays their replies, not their execution. Direct connections are not throttled.

A throttle expires unless it is renewed, so a lost agent leaves none behind. A pause releases the held replies, because the cutover waits for them.
