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

scripts/lint-python.sh
python3 -m testing.known --check
cargo fmt --all --check
cargo clippy --workspace --all-targets --locked -- -D warnings
cargo clippy -p blindmesh --no-default-features --locked -- -D warnings
RUSTDOCFLAGS="-D warnings" cargo doc --workspace --no-deps --locked
scripts/build-planted.py
export BLINDMESH_PLANTED_IS_BUILT=1
cargo nextest run --workspace --locked --test-threads="$RUST_TEST_THREADS" "$@"

# The doctests, the driver for separate machines, the reader written from FORMAT.md, the wheel, the checks of the
# promises, a few histories of every feature together, and the known issues, on the programs that were just built.
if [ $# = 0 ]; then
    cargo test --workspace --locked --doc
    export BLINDMESH_PROGRAMS="${CARGO_TARGET_DIR:-target}/debug"
    python3 -m unittest discover --start-directory testing/drivers
    python3 -m unittest discover --start-directory tools/reader
    python3 -m unittest discover --start-directory python/tests
    python3 -m unittest testing.fleet.test_fleet
    python3 -m unittest testing.promises.test_promises
    python3 -m unittest testing.recorded.test_{judge,rows}
    first_release="${BLINDMESH_OLD:-$(scripts/build-first-release.sh)}"
    BLINDMESH_OLD="$first_release" python3 -m unittest testing.together.test_{oracle,coverage,histories}
    scripts/test-first-release.sh
    BLINDMESH_OLD="$first_release" python3 -m testing.known
fi
