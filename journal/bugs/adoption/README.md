# Bugs: Adoption and tenant lifecycle

- [clients-3: A stale route writes to a released database](clients-3-released-database.md)
- [A server whose maintenance database lacks PL/pgSQL cannot be added](dropped-plpgsql-in-maintenance-database.md)
- [operator-3: The adoption that a blocked drain asks for was refused](operator-3-adoption-during-a-drain.md)
- [quarantine-1: A released database was fenced after a catalog rollback](quarantine-1-released-database-fenced.md)
- [record-3: A prepared GRANT blocked a deletion for ever](record-3-prepared-grant-blocks-deletion.md)
- [runbook-7: A recovery to before `tenant adopt` left a departed tenant's database open](runbook-7-recovery-before-adoption.md)
