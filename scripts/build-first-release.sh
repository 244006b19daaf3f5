#!/usr/bin/env bash
# Builds the first release from this repository's history, for the tests of upgrades, and prints the program's path.
# Where there is no history, as in a shallow clone, it says so and prints no path.
set -euo pipefail
cd "$(dirname "$0")/.."

commit=bdbcb7de46eb1d96753386a4f75caa7f21e518b8
program="$(realpath -m "${CARGO_TARGET_DIR:-target}")/first-release/blindmesh"

if [ ! -x "$program" ]; then
    if ! git cat-file -e "$commit^{commit}" 2>/dev/null; then
        echo "Upgrades will not be tested: this copy has no commit $commit. Use a full clone, or run \`git fetch --unshallow\`." >&2
        exit 0
    fi
    source="$(dirname "$program")/source"
    mkdir -p "$source"
    git archive "$commit" | tar -x -C "$source"
    (cd "$source" && CARGO_TARGET_DIR=target cargo build --locked --package blindmesh >&2)
    mv "$source/target/debug/blindmesh" "$program"
    rm -r "$source"
fi
echo "$program"
