#!/usr/bin/env bash
# Installs what the PostgreSQL driver's tests and benchmarks run: PostgreSQL from Debian, and newer
# major versions, with pgvector and PostGIS, from conda-forge. Only benchmarks use PgBouncer and
# pgcopydb, for comparison.
set -euo pipefail

# Outside any home directory, because a server started by root runs as the user `postgres`.
root=/opt/tenantshift
[ "$EUID" -eq 0 ] || root="$HOME/.local/share/tenantshift"

"$(dirname "$0")/install-packages.sh" postgresql pgbouncer etcd-server pgcopydb

umask 022
installer=$(mktemp --directory)
trap 'rm -rf "$installer"' EXIT

# Usage: install_version MAJOR_VERSION PACKAGE...
install_version() {
  local prefix="$root/postgresql-$1" packages=("postgresql=$1" "${@:2}")
  [ "$(cat "$prefix/packages.txt" 2>/dev/null)" != "${packages[*]}" ] || return 0
  echo "Installing ${packages[*]} in $prefix"
  if [ ! -d "$installer/bin" ]; then
    # py-rattler is the conda project's installer library, so no conda program has to be present.
    "${PYTHON:-python3}" -m venv "$installer"
    "$installer/bin/pip" install --quiet --disable-pip-version-check 'py-rattler==0.30.*'
  fi
  RATTLER_CACHE_DIR="$installer/cache" "$installer/bin/python" - "$prefix" "${packages[@]}" <<'PYTHON'
import asyncio
import sys

import rattler


async def install_packages(prefix: str, *packages: str) -> None:
    system = rattler.VirtualPackage.detect()
    records = await rattler.solve(["conda-forge"], packages, virtual_packages=system)
    await rattler.install(records, prefix, show_progress=False)


asyncio.run(install_packages(*sys.argv[1:]))
PYTHON
  echo "${packages[*]}" > "$prefix/packages.txt"
}

install_version 16
install_version 17 pgvector
install_version 18 pgvector postgis
