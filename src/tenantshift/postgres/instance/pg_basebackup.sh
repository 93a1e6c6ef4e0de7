#!/bin/sh -e
# Patroni's `pg_basebackup` program.
for argument; do
    case $argument in --dbname=*) $REQUEST_APPROVAL clone "${argument#--dbname=}" ;; esac
done
while IFS= read -r argument; do set -- "$@" "$argument"; done <"$INSTANCE_DIRECTORY/clone-arguments"
exec "${0%/*}/run_copy.sh" pg_basebackup "$@"
