#!/usr/bin/env bash
# Runs this program beside the first release's, which it builds from the history unless BLINDMESH_OLD names it.
set -euo pipefail
cd "$(dirname "$0")/.."

BLINDMESH_OLD="${BLINDMESH_OLD:-$(scripts/build-first-release.sh)}"
if [ -n "$BLINDMESH_OLD" ]; then
    export BLINDMESH_OLD
    cargo test --workspace --locked --test upgrade --test revocation first_release -- --ignored
fi
