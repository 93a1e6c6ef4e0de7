# Bugs: Routers and the data API

- [clients-7: A large PUT with an `Upgrade` header gets two responses](clients-7-upgrade-offer.md)
- [clients-10: One tenant's unread responses refuse every tenant](clients-10-unread-responses.md)
- [clients-16: A fragmented request exceeds the header limit](clients-16-fragmented-request.md)
- [connector-1: A conditional PUT overwrote a concurrent SQL change](connector-1-conditional-put.md)
- [connector-2: A GET answered 404 during a table's rewrite](connector-2-read-during-a-rewrite.md)
- [A sequence that was ahead of the clock grew with every session](lsn-sequence-overflow.md)
- [rows-1: The data API refused writes to a table that was created through SQL](rows-1-missing-sequence.md)
- [runbook-6: The data API answered 404 to a write that a trigger skipped](runbook-6-write-skipped-by-a-trigger.md)
- [trace-4: The data API answers 404 to the DELETE of a row that exists](trace-4-delete-answers-404.md)
