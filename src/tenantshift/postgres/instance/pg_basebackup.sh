#!/bin/sh -e
# Patroni's `pg_basebackup` program.
for argument; do
    case $argument in --dbname=*) $REQUEST_APPROVAL clone "${argument#--dbname=}" ;; esac
done
exec "${0%/*}/run_copy.sh" pg_basebackup "$@"
