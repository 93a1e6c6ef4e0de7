#!/bin/bash
# Shows that a base backup loses a FILE_COPY database whose template is dropped during the backup.
# Usage: pg_virtualenv experiments/file_copy_backup.sh file_copy|wal_log
# See journal/design/postgres-rebuild.md.
set -eu
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
programs=$(pg_config --bindir)
psql -qc "CREATE DATABASE template" && psql -q template -c "CREATE TABLE t AS SELECT 1"
pg_basebackup --checkpoint=fast --max-rate=4M --pgdata="$directory/data" &
sleep 0.5
psql -qc "CREATE DATABASE tenant TEMPLATE template STRATEGY $1" -c "DROP DATABASE template"
wait
touch "$directory/data/postgresql.conf" "$directory/data/pg_ident.conf"
echo "local all all trust" > "$directory/data/pg_hba.conf"
rm "$directory/data/postgresql.auto.conf"
echo "SELECT 'rows in the restored tenant: ' || count(*) FROM t" |
    "$programs/postgres" --single -D "$directory/data" tenant
