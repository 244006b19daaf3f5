#!/usr/bin/env bash
# Builds the Python wheel, which has the program in it, and prints its path.
# usage: scripts/build-wheel.sh [OUT_DIR [BINARY [PLATFORM_TAG]]]    (by default: target/, from a fresh release build)
set -euo pipefail
repo=$(realpath "$(dirname "$0")/..")
out=$(realpath -m "${1:-$repo/target}")
binary=$(realpath -m "${2:-${CARGO_TARGET_DIR:-$repo/target}/release/blindmesh}")
cd "$repo"
[ $# -ge 2 ] || cargo build --release --locked -p blindmesh
# It may be for another kind of machine, so it is searched and not run.
if grep -q "TEST BUILD" "$binary"; then
    echo "$binary is for tests, and has bugs planted in it: run 'cargo build --release'" >&2
    exit 1
fi

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
# pip fetches the builder itself, unless it is here already.
isolation=$(python3 -c 'import hatchling; print("--no-build-isolation")' 2>/dev/null || true)
BLINDMESH_WHEEL_PROGRAM=$binary BLINDMESH_WHEEL_PLATFORM=${3:-} \
    python3 -m pip wheel --quiet --disable-pip-version-check --no-deps $isolation --wheel-dir "$work" ./python
wheel=$(basename "$work"/*.whl)
install -D -m644 "$work/$wheel" "$out/$wheel"
echo "$out/$wheel"
