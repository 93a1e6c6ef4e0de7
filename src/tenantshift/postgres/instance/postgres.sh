#!/bin/sh
# Patroni's `postgres` program. It skips Patroni's crash recovery in single-user mode, which appends
# a checkpoint to the WAL: an old disk could then appear to be ahead of the standbys. Patroni next
# starts the instance as a standby, which recovers without writing WAL.
[ "$1" != --single ] || exit 0
case " $* " in *" --hot_standby=on "*) $REQUEST_APPROVAL start || exit ;; esac
unset PYTHONHOME PYTHONPATH LD_LIBRARY_PATH
exec "$POSTGRES_PROGRAMS/postgres" "$@"
