#!/usr/bin/env bash
# Checks every dependency's licence and source against deny.toml. The first run builds cargo-deny, into target/tools.
set -euo pipefail
cd "$(dirname "$0")/.."

export PATH="$PATH:$PWD/target/tools/bin"
command -v cargo-deny >/dev/null || cargo install --locked --root target/tools cargo-deny@0.22.3
cargo-deny --locked check licenses bans sources
