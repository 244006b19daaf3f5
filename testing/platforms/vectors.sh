#!/usr/bin/env bash
# Runs the frozen vectors, and the tests of the crates below the store, on an emulated machine.
# It must make the same bytes as any other.
# usage: testing/platforms/vectors.sh aarch64-unknown-linux-musl|armv7-unknown-linux-musleabihf|x86_64-pc-windows-gnullvm
set -euo pipefail
target=$1
cd "$(dirname "$0")/../.."
tools=$(realpath "${BLINDMESH_CROSS:-target/cross}")
# shellcheck source=/dev/null
source "$tools/env"

machine=${target%%-*}
case $target in
    *windows*) runner=$PWD/testing/platforms/wine.sh ;;
    *) runner=qemu-${machine%v7}-static ;;
esac
variable=${target//-/_}
export "CARGO_TARGET_${variable^^}_RUNNER=$runner"
# The dev profile, in which an overflow panics.
CARGO_TARGET_DIR=$tools/vectors-$machine cargo-zigbuild test --locked --target "$target" --tests \
    -p blindmesh-vectors -p blindmesh-platform -p blindmesh-pack -p blindmesh-seal -p blindmesh-unseal
