"""What lets a tenant's clients keep working after a move. See journal/design/postgres-access.md."""
