#!/usr/bin/env bash
# Installs what the tests need, then checks formatting, lints, and runs every test.
# With arguments, it runs the lints and only the Rust tests that they name: `scripts/test.sh --test demo` runs one file.
#
# The checks are in lanes. With 16 cores or more the lanes run side by side, and otherwise in turn. A lane that fails
# stops no other, and fails this script. Each lane's output is kept in target/logs, and is printed when it ends, less
# the tests that passed. The last lines name each test that failed, and say why.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-test-tools.sh
# Incremental builds would take 7 GB more, and save no time here.
export PATH="$PWD/.venv/bin:$PATH" CARGO_INCREMENTAL=0

cores=$(nproc) target=${CARGO_TARGET_DIR:-target} lanes=()
logs=$target/logs
rm -rf "$logs"
mkdir -p "$logs"
# Two long lanes start real meshes, whose deadlines a crowded machine would miss. So each has half of the cores.
jobs=$((cores < 16 ? (cores < 8 ? cores : 8) : cores / 2))
export RUST_TEST_THREADS="${RUST_TEST_THREADS:-$jobs}"

# Runs a command, and reports it under a name.
step() {
    local name=$1 began=$SECONDS result=passed
    shift
    "$@" </dev/null >"$logs/$name.log" 2>&1 || result=FAILED
    echo "$result: $name, from $began s to $SECONDS s" | tee -a "$logs/$name.log" >>"$logs/summary"
    flock "$logs" grep -avE '^ +(PASS|SLOW) \[|^passed +[0-9]+ s |^ +(Compiling|Checking|Documenting) ' "$logs/$name.log"
    [ $result = passed ]
}

beside() {
    # Each lane has a process group, so that all of it ends with this script.
    set -m
    "$@" &
    set +m
    lanes+=($!)
    ((cores >= 16)) || wait $! || true
}

lane() {
    beside step "$@"
}

# For checks that only compute. They have no deadlines, so they give way to those that have.
yielding() {
    (renice --priority "$(($(nice) + 10))" --pid $BASHPID >/dev/null && "$@")
}

finish() {
    local status=${1:-0} it
    for it in "${lanes[@]}"; do wait "$it" || status=1; done
    lanes=()
    cat "$logs/summary"
    [ "$status" = 0 ] || scripts/failures.py "$logs"
    exit "$status"
}

# nextest needs a moment to end its tests, and `unshare` ignores SIGTERM.
end_lanes() {
    [ ${#lanes[@]} != 0 ] && kill -- "${lanes[@]/#/-}" 2>/dev/null || return 0
    sleep 3
    kill -KILL -- "${lanes[@]/#/-}" 2>/dev/null || true
}
trap end_lanes EXIT

# Lints run no code, so they need no optimised dependencies. In a folder of their own, they wait for no build.
lints() {
    local -x CARGO_TARGET_DIR=$target/lint
    local plain=(--config 'profile.dev.opt-level=0' --config 'profile.dev.package."*".opt-level=0' --locked)
    scripts/lint-python.sh && python3 -m testing.known --check && cargo fmt --all --check &&
        cargo clippy "${plain[@]}" --workspace --all-targets -- -D warnings &&
        cargo clippy "${plain[@]}" -p blindmesh --no-default-features -- -D warnings &&
        RUSTDOCFLAGS="-D warnings" cargo doc "${plain[@]}" --workspace --no-deps
}

build() {
    cargo nextest list --workspace --locked --list-type binaries-only --message-format json >"$target/tests.json"
}

# It takes the programs as they were built, and so does not wait while cargo builds the planted ones.
rust_tests() {
    BLINDMESH_PLANTED_IS_BUILT=1 \
        cargo nextest run --binaries-metadata "$target/tests.json" --test-threads="$RUST_TEST_THREADS" --filterset "$1"
}

models() {
    experiments/model/receipts_model.py check 100 && experiments/model/receipts_model.py omit
}

fault_tests() {
    local status=0
    step together python3 -m unittest testing.together.test_{oracle,coverage,histories} || status=1
    step recorded python3 -m unittest testing.recorded.test_run || status=1
    step features python3 -m unittest testing.recorded.features.test_{run,judge} || status=1
    return $status
}

tools() {
    local status=0
    step judges python3 -m unittest testing.recorded.test_{judge,rows,weather} testing.known.test_{ledger,results} || status=1
    step reader python3 -m unittest discover --start-directory tools/reader || status=1
    step python python3 -m unittest discover --start-directory python/tests || status=1
    step drivers python3 -m unittest discover --start-directory testing/drivers || status=1
    step fleet python3 -m unittest testing.fleet.test_fleet || status=1
    step first-release scripts/test-first-release.sh || status=1
    return $status
}

lane lints yielding lints
if [ $# != 0 ]; then
    lane rust cargo nextest run --workspace --locked --test-threads="$RUST_TEST_THREADS" "$@"
    finish
fi
lane earlier-releases scripts/build-earlier-releases.sh
lane models yielding models
step build build || finish 1

simulated='(package(blindmesh-sim) | package(blindmesh-histories))'
needs_planted='(binary(planted) | binary(histories))'
lane simulated yielding rust_tests "$simulated & not $needs_planted"
lane doctests yielding cargo test --workspace --locked --doc

# No real mesh starts until all is built.
status=0
step planted-build scripts/build-planted.py || status=1
# These wait for the lane that builds the earlier releases, and give their paths.
BLINDMESH_OLDS=$(scripts/build-earlier-releases.sh)
BLINDMESH_OLD=${BLINDMESH_OLD:-$(scripts/build-first-release.sh)}

lane planted yielding rust_tests "$simulated & $needs_planted"
lane rust rust_tests "not $simulated"

export BLINDMESH_OLDS BLINDMESH_OLD BLINDMESH_PROGRAMS=$target/debug
lane known python3 -m testing.known --jobs $((jobs < 4 ? 4 : jobs))
beside fault_tests
beside tools
finish $status
