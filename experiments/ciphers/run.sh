#!/bin/bash
# What an object costs under each cipher, on an x86-64 processor that pretends to lack AES instructions.
#
# ring cannot be told to ignore a feature, so this builds a scratch copy of the repository against a
# copy of ring whose CPUID is masked. Nothing in the repository is changed.
set -euo pipefail
cd "$(dirname "$0")/../.."
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

ring=$(cargo metadata --format-version 1 | python3 -c '
import json, os, sys
print(next(os.path.dirname(p["manifest_path"]) for p in json.load(sys.stdin)["packages"] if p["name"] == "ring"))')
cp -r "$ring" "$scratch/ring"
mkdir "$scratch/repository"
git archive HEAD | tar -x -C "$scratch/repository"
sed -i 's|^\( *\)let detected = super::cpuid_to_caps|\1extern crate std;\
\1if let Ok(mask) = std::env::var("CLEAR_CPUID_ECX") {\
\1    (cpuid[1], cpuid[2], cpuid[3]) = (cpuid[1] \& !u32::from_str_radix(\&mask, 16).unwrap(), 0, 0);\
\1}\n&|' "$scratch/ring/src/cpu/intel.rs"
cd "$scratch/repository"
cargo build -q --release -p blindmesh-unseal --example costs --target-dir target \
    --config "patch.crates-io.ring.path='$scratch/ring'" 2>"$scratch/log" || { cat "$scratch/log"; exit 1; }

echo "As it is:"
target/release/examples/costs
echo "Without AES-NI, PCLMULQDQ, AVX and all later: 128-bit vectors only, as on NEON:"
CLEAR_CPUID_ECX=12000002 target/release/examples/costs
echo "Without SSSE3 and SSE4.1 as well: no vectors:"
CLEAR_CPUID_ECX=12080202 target/release/examples/costs
