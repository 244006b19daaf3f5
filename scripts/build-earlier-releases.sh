#!/usr/bin/env bash
# Builds earlier releases from this repository's history, for the tests of upgrades, and prints the folder that has
# them as COMMIT/blindmesh. That is $BLINDMESH_OLDS, or else a cache that all clones share.
# Where a commit is missing, as in a shallow clone, it says so and goes on.
# usage: scripts/build-earlier-releases.sh [COMMIT...]
set -euo pipefail
cd "$(dirname "$0")/.."

[ $# != 0 ] || set -- bdbcb7d 294150e 313f794 090a275 3246982c 412e7ab7 2e17df333
cache=${XDG_CACHE_HOME:-~/.cache}
olds=$(realpath -m "${BLINDMESH_OLDS:-$cache/blindmesh-releases}")
mkdir -p "$olds"
exec 9>"$olds/lock"
flock 9

# They share one target folder, so the dependencies are compiled once. Cargo goes by the times of files, so `--touch`
# keeps it from taking one release's crates for another's.
work="$olds/work"
for commit in "$@"; do
    [ ! -x "$olds/$commit/blindmesh" ] || continue
    if ! git cat-file -e "$commit^{commit}" 2>/dev/null; then
        echo "Upgrades from $commit will not be tested: this copy lacks it. Run \`git fetch --unshallow\`." >&2
        continue
    fi
    rm -rf "$work/source"
    mkdir -p "$work/source" "$olds/$commit"
    git archive "$commit" | tar --extract --touch --directory "$work/source"
    (cd "$work/source" && CARGO_TARGET_DIR="$work/target" CARGO_INCREMENTAL=0 cargo build --quiet --locked --package blindmesh >&2)
    mv "$work/target/debug/blindmesh" "$olds/$commit/blindmesh"
done
rm -rf "$work"
echo "$olds"
