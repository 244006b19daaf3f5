#!/usr/bin/env bash
# Runs the frozen vectors and the packer's tests on an emulated machine: it must make the same bytes as any other.
# usage: testing/platforms/vectors.sh aarch64-unknown-linux-musl|armv7-unknown-linux-musleabihf
set -euo pipefail
target=$1
cd "$(dirname "$0")/../.."
tools=$(realpath "${BLINDMESH_CROSS:-target/cross}")
# shellcheck source=/dev/null
source "$tools/env"

machine=${target%%-*}
variable=${target//-/_}
export "CARGO_TARGET_${variable^^}_RUNNER=qemu-${machine%v7}-static"
# The dev profile, in which an overflow panics.
CARGO_TARGET_DIR=$tools/vectors-$machine cargo-zigbuild test --locked --target "$target" --tests \
    -p blindmesh-vectors -p blindmesh-pack -p blindmesh-seal -p blindmesh-unseal
