#!/usr/bin/env bash
# Checks from Linux that the program compiles for a Mac. Linking it takes Apple's SDK, and so a Mac.
set -euo pipefail
cd "$(dirname "$0")/.."
scripts/install-cross-tools.sh
tools=$(realpath "${BLINDMESH_CROSS:-target/cross}")
# shellcheck source=/dev/null
source "$tools/env"
CARGO_TARGET_DIR=$tools/macos cargo-zigbuild check --locked -p blindmesh --target aarch64-apple-darwin
