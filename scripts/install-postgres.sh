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
echo "Installing PostgreSQL $newer_version in $prefix"
umask 022
# py-rattler is the conda project's installer library, so no conda program has to be present.
installer=$(mktemp --directory)
trap 'rm -rf "$installer"' EXIT
"${PYTHON:-python3}" -m venv "$installer"
"$installer/bin/pip" install --quiet --disable-pip-version-check 'py-rattler==0.30.*'
RATTLER_CACHE_DIR="$installer/cache" "$installer/bin/python" - "$newer_version" "$prefix" <<'PYTHON'
import asyncio
import sys

import rattler


async def install_postgres(version: str, prefix: str) -> None:
    system = rattler.VirtualPackage.detect()
    records = await rattler.solve(["conda-forge"], [f"postgresql={version}"], virtual_packages=system)
    await rattler.install(records, prefix, show_progress=False)


asyncio.run(install_postgres(*sys.argv[1:]))
PYTHON
