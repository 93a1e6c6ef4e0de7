#!/usr/bin/env bash
# Installs the named Debian packages that are missing. Uses sudo unless run as root.
set -euo pipefail

missing=()
for package in "$@"; do
  if [ "$(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>&1)" != installed ]; then
    missing+=("$package")
  fi
done
[ ${#missing[@]} -gt 0 ] || exit 0

apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get --quiet --yes -o DPkg::Lock::Timeout=300)
[ "$EUID" -eq 0 ] || apt_get=(sudo "${apt_get[@]}")
echo "Installing Debian packages: ${missing[*]}"
"${apt_get[@]}" update
"${apt_get[@]}" install --no-install-recommends "${missing[@]}"
