#!/usr/bin/env bash
# The quick check: lints and tests one crate. `scripts/test-crate.sh sync [FILTER...]` takes a folder's name under
# crates/ or testing/, and passes the rest to nextest. With no name, it takes each crate that differs from main.
# It leaves out the crates that depend on that one, and the harnesses: scripts/test.sh runs those.
set -euo pipefail
cd "$(dirname "$0")/.."
export PATH="$PWD/.venv/bin:$PATH"

if [ $# != 0 ]; then
    names=("$(basename "$1")")
    shift
else
    base=$(git merge-base HEAD main)
    mapfile -t names < <({ git diff --name-only "$base"; git ls-files --others --exclude-standard; } |
        sed -nE 's,^(crates|testing)/([^/]+)/.*(\.rs|\.snap|Cargo\.toml)$,\2,p' | grep -vx fuzz | sort -u)
fi

scripts/lint-python.sh
[ ${#names[@]} != 0 ] || echo "No crate differs from main."
for name in "${names[@]}"; do
    manifest="crates/$name/Cargo.toml"
    [ -f "$manifest" ] || manifest="testing/$name/Cargo.toml"
    [ -f "$manifest" ] || { echo "Neither crates/ nor testing/ has a crate in a folder called $name." >&2; exit 2; }
    cargo fmt --manifest-path "$manifest" --check
    cargo clippy --manifest-path "$manifest" --all-targets --locked -- -D warnings
    cargo nextest run --manifest-path "$manifest" --locked --no-tests=warn --test-threads="${RUST_TEST_THREADS:-4}" "$@"
done
