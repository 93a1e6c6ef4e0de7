#!/bin/sh -e
# Patroni's `pg_rewind` program. The last argument is the source's connection string.
[ "$1" != --help ] || exec "$POSTGRES_PROGRAMS/pg_rewind" --help
for source; do :; done
$REQUEST_APPROVAL rewind "$source"
exec "${0%/*}/run_copy.sh" pg_rewind "$@"
