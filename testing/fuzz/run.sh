#!/usr/bin/env bash
# Fuzzes the named targets, or all, JOBS processes at a time. It needs stable Rust and a C++ compiler.
# Each target gets RUNS inputs, shared among SHARDS processes, which each stop early after SECONDS_EACH.
# An input that fails is left in testing/fuzz/corpus/TARGET/, where the tests replay it from then on.
set -euo pipefail
cd "$(dirname "$0")"
export RUNS="${RUNS:-10000000}" SHARDS="${SHARDS:-4}" SECONDS_EACH="${SECONDS_EACH:-3600}"

RUSTC_WRAPPER="$PWD/instrument.sh" cargo build --release --target-dir target
[ $# -gt 0 ] || set -- $(target/release/blindmesh-fuzz)

# The shards of a target share a folder, and so take up each other's finds.
fuzz() {
    local work="target/work/$1"
    TARGET=$1 CORPUS=$work target/release/blindmesh-fuzz "$work" "corpus/$1" -artifact_prefix="corpus/$1/" \
        -runs=$(((RUNS + SHARDS - 1) / SHARDS)) -max_total_time="$SECONDS_EACH" -timeout=20 \
        -reload=10 -len_control=100 -print_final_stats=1 2>"$work.$2.log" || echo "$1: FAILED, see testing/fuzz/$work.$2.log"
}
export -f fuzz

report() {
    awk -v target="$1" '
        /number_of_executed_units/ { inputs += $2 }
        /^accepted/ { accepted += $2; counted += $4 }
        $3 == "cov:" && $4 > edges { edges = $4 }
        END { printf "%-9s %9d inputs, %5.1f%% accepted, %5d edges\n", target, inputs, 100 * accepted / (counted + !counted), edges }
    ' "target/work/$1".*.log
}

for target; do
    mkdir -p "target/work/$target" "corpus/$target"
    rm -f "target/work/$target".*.log
    seq -f "$target %g" "$SHARDS"
done | xargs -P "${JOBS:-8}" -L1 bash -c 'fuzz "$@"' - | tee target/failures
for target; do report "$target"; done
[ ! -s target/failures ]
