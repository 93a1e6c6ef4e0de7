#!/usr/bin/env bash
# Installs what the PostgreSQL driver's tests and benchmarks run: PostgreSQL, PgBouncer and pgcopydb
# from Debian, and a newer major version of PostgreSQL from conda-forge for the upgrade test.
set -euo pipefail

newer_version=17
# Outside any home directory, because a server started by root runs as the user `postgres`.
prefix="/opt/tenantshift/postgresql-$newer_version"
[ "$EUID" -eq 0 ] || prefix="$HOME/.local/share/tenantshift/postgresql-$newer_version"

"$(dirname "$0")/install-packages.sh" postgresql pgbouncer pgcopydb

for directory in "$prefix" "/usr/lib/postgresql/$newer_version"; do
  [ ! -x "$directory/bin/postgres" ] || exit 0
done
if ! command -v micromamba >/dev/null; then
  echo "PostgreSQL $newer_version comes from conda-forge: install micromamba and run this again." >&2
  exit 1
fi
echo "Installing PostgreSQL $newer_version in $prefix"
umask 022
micromamba create --quiet --yes --always-copy --prefix "$prefix" \
  --override-channels --channel conda-forge "postgresql=$newer_version"
