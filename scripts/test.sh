#!/usr/bin/env bash
# Installs what the tests need, then checks formatting, lints, and runs every test.
# Arguments go to `cargo nextest run`: `scripts/test.sh --test demo` runs one file.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-test-tools.sh
export PATH="$PWD/.venv/bin:$PATH"

# Some tests start meshes of many processes. More of them at once would only make each one slower.
cores=$(nproc)
export RUST_TEST_THREADS="${RUST_TEST_THREADS:-$((cores < 8 ? cores : 8))}"

# Only the last steps need the earlier releases, so they are built meanwhile, on processors that nothing else wants.
if [ $# = 0 ] && [ -z "${BLINDMESH_OLDS:-}" ]; then
    set -m
    nice -n 19 scripts/build-earlier-releases.sh </dev/null >/dev/null &
    set +m
    trap "kill -- -$! 2>/dev/null || true" EXIT
fi

scripts/lint-python.sh
python3 -m testing.known --check
cargo fmt --all --check
cargo clippy --workspace --all-targets --locked -- -D warnings
cargo clippy -p blindmesh --no-default-features --locked -- -D warnings
RUSTDOCFLAGS="-D warnings" cargo doc --workspace --no-deps --locked
scripts/build-planted.py
export BLINDMESH_PLANTED_IS_BUILT=1
cargo nextest run --workspace --locked --test-threads="$RUST_TEST_THREADS" "$@"

[ $# = 0 ] || exit 0

cargo test --workspace --locked --doc
wait
trap - EXIT
BLINDMESH_OLDS="${BLINDMESH_OLDS:-$(scripts/build-earlier-releases.sh)}"
export BLINDMESH_OLDS
BLINDMESH_OLD="${BLINDMESH_OLD:-$(scripts/build-first-release.sh)}"
export BLINDMESH_OLD BLINDMESH_PROGRAMS="${CARGO_TARGET_DIR:-target}/debug"
scripts/test-first-release.sh

# The rest use the programs that were just built. They mostly wait, so one runs for every eight cores. The longest are first.
steps=(
    "testing.known"
    "unittest testing.recorded.test_run"
    "unittest testing.together.test_oracle testing.together.test_coverage testing.together.test_histories"
    "unittest testing.recorded.features.test_run testing.recorded.features.test_judge"
    "unittest testing.recorded.test_judge testing.recorded.test_rows testing.recorded.test_weather testing.known.test_results"
    "unittest discover --start-directory python/tests"
    "unittest discover --start-directory tools/reader"
    "unittest discover --start-directory testing/drivers"
    "unittest testing.fleet.test_fleet"
)
# A step's output is printed whole when it ends. One that fails stops no other, and fails this script.
printf '%s\n' "${steps[@]}" | xargs --max-lines=1 --max-procs="$(((cores + 7) / 8))" bash -c '
    output=$(python3 -m "$@" 2>&1) && result=passed || result=FAILED
    printf "%s\n%s after %d s: python3 -m %s\n\n" "$output" "$result" "$SECONDS" "$*"
    [ "$result" = passed ]' step
