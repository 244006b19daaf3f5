#!/usr/bin/env bash
# Installs the Debian package of each command that is missing.
# usage: scripts/install-debian-packages.sh COMMAND:PACKAGE...
set -euo pipefail
missing=()
for tool in "$@"; do
    PATH="$PATH:/usr/sbin:/sbin" command -v "${tool%:*}" >/dev/null || missing+=("${tool#*:}")
done
[ ${#missing[@]} = 0 ] && exit

if ! command -v apt-get >/dev/null; then
    echo "Install your system's equivalents of these Debian packages, then run this again: ${missing[*]}" >&2
    exit 1
fi
as_root=()
[ "$(id -u)" = 0 ] || as_root=(sudo)
"${as_root[@]}" apt-get update -qq
"${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends "${missing[@]}"
