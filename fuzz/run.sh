#!/usr/bin/env bash
# Fuzzes the named targets, or all, side by side. It needs stable Rust and a C++ compiler.
# Each stops after RUNS inputs or SECONDS_EACH. An input that fails is left in fuzz/corpus/TARGET/,
# where the tests replay it from then on.
set -euo pipefail
cd "$(dirname "$0")"

RUSTC_WRAPPER="$PWD/instrument.sh" cargo build --release --target-dir target
[ $# -gt 0 ] || set -- $(grep -o 'name: "[a-z]*"' ../crates/attack/src/fuzz/mod.rs | cut -d'"' -f2)

fuzz() {
    local work="target/work/$1" verdict=passed
    mkdir -p "$work" "corpus/$1"
    TARGET=$1 CORPUS=$work target/release/blindmesh-fuzz "$work" "corpus/$1" -artifact_prefix="corpus/$1/" \
        -runs="${RUNS:-10000000}" -max_total_time="${SECONDS_EACH:-3600}" -timeout=20 -malloc_limit_mb=64 \
        -print_final_stats=1 2>"$work.log" || verdict="FAILED, see fuzz/$work.log"
    echo "$1: $(awk '/number_of_executed_units/ { print $2 }' "$work.log") inputs, $verdict"
    [ "$verdict" = passed ]
}
export -f fuzz
printf '%s\n' "$@" | xargs -P "${JOBS:-8}" -I{} bash -c 'fuzz {}'
