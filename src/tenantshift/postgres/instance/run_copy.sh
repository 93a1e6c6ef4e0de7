#!/bin/sh -e
# Runs a program that overwrites the data directory. The marker is durable before its first write,
# and remains unless it has synced every file. data_files.py reads the marker and the lock.
unset PYTHONHOME PYTHONPATH LD_LIBRARY_PATH
marker=$INSTANCE_DIRECTORY/incomplete-copy program=$1
shift
exec 9>>"$INSTANCE_DIRECTORY/copy.lock"
flock 9
# pg_rewind cannot resume an interrupted run.
[ "$program" = pg_basebackup ] || [ ! -e "$marker" ]
: >"$marker"
sync "$marker" "$INSTANCE_DIRECTORY/"
"$POSTGRES_PROGRAMS/$program" "$@"
rm "$marker"
sync "$INSTANCE_DIRECTORY/"
