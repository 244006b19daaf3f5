#!/usr/bin/env bash
# Runs this program beside the first release's, which it builds from the history unless BLINDMESH_OLD names it.
set -euo pipefail
cd "$(dirname "$0")/.."

if [ -z "${BLINDMESH_OLD:-}" ]; then
    old=$(realpath -m "${CARGO_TARGET_DIR:-target}/first-release")
    export BLINDMESH_OLD="$old/blindmesh"
    if [ ! -x "$BLINDMESH_OLD" ]; then
        mkdir -p "$old/source"
        git archive bdbcb7d | tar x -C "$old/source"
        cargo build --locked --manifest-path "$old/source/Cargo.toml" --target-dir "$old/build" --bin blindmesh
        mv "$old/build/debug/blindmesh" "$BLINDMESH_OLD"
        rm -rf "$old/source" "$old/build"
    fi
fi
cargo test --workspace --locked --test upgrade -- --ignored
