#!/bin/sh
# A wrapper for rustc that adds libFuzzer's coverage to our crates and the parsers that they use.
# Counting the branches of the cryptography too would only slow the search.
case "$CARGO_CRATE_NAME" in
    blindmesh_* | minicbor | bao_tree | humantime | parse_size | toml_parser | serde_json | tokio_socks)
        exec "$@" -Cpasses=sancov-module -Cllvm-args=-sanitizer-coverage-level=3 \
            -Cllvm-args=-sanitizer-coverage-inline-8bit-counters -Cllvm-args=-sanitizer-coverage-pc-table \
            -Cllvm-args=-sanitizer-coverage-trace-compares ;;
    *) exec "$@" ;;
esac
