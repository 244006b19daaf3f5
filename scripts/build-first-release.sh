#!/usr/bin/env bash
# Builds the first release from this repository's history, for the tests of upgrades, and prints the program's path.
# Where there is no history, as in a shallow clone, it says so and prints no path.
set -euo pipefail
cd "$(dirname "$0")/.."

program="$(scripts/build-earlier-releases.sh bdbcb7d)/bdbcb7d/blindmesh"
[ ! -x "$program" ] || echo "$program"
