#!/usr/bin/env bash
# Makes a release on Debian: static programs for Linux and Windows, Debian packages, Python wheels, an OCI image,
# and their checksums.
# usage: scripts/build-release.sh [OUT_DIR]    (by default: target/dist)
set -euo pipefail
repo=$(realpath "$(dirname "$0")/..")
out=$(realpath -m "${1:-$repo/target/dist}")
cd "$repo"

scripts/install-debian-packages.sh readelf:binutils qemu-arm-static:qemu-user-static buildah:buildah
scripts/install-cross-tools.sh
export PATH="$(realpath "${BLINDMESH_CROSS:-target/cross}")/venv/bin:$PATH"

# The end of each build keeps only one core busy, so several run at once.
programs=$(printf '%s\n' x86_64 aarch64 armv7 windows gateway-aarch64 gateway-armv7 |
    xargs --max-args=1 --max-procs=$((($(nproc) + 3) / 4)) scripts/build-static.sh "$out")
mapfile -t made < <(sed 's|.*/||' <<<"$programs" | sort)

make() {
    local path
    path=$("$@")
    made+=("$(basename "$path")")
}

for build in x86_64 aarch64 armv7; do
    make scripts/build-deb.sh "$out" "$out/blindmesh-$build"
    # A static program needs neither kind of C library, so one wheel serves both.
    machine=${build/armv7/armv7l}
    make scripts/build-wheel.sh "$out" "$out/blindmesh-$build" "manylinux_2_17_$machine.musllinux_1_1_$machine"
done
make scripts/build-wheel.sh "$out" "$out/blindmesh.exe" win_amd64
make scripts/build-image.sh "$out"

cd "$out"
sha256sum "${made[@]}" | tee SHA256SUMS
