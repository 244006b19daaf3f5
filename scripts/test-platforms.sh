#!/usr/bin/env bash
# Makes a release and tries it: ARM programs under qemu, the Debian package under systemd, the wheel and the image.
# It installs what it needs on Debian, as root. It takes about an hour and 26 GB of TMPDIR, so test.sh leaves it out.
# usage: scripts/test-platforms.sh [RELEASE_DIR]    (by default: a fresh one, in target/dist)
set -euo pipefail
repo=$(realpath "$(dirname "$0")/..")
release=$(realpath -m "${1:-$repo/target/dist}")
export BLINDMESH_RELEASE=$release
cd "$repo"

scripts/install-debian-packages.sh qemu-arm-static:qemu-user-static buildah:buildah debootstrap:debootstrap \
    systemd-nspawn:systemd-container dpkg-shlibdeps:dpkg-dev
scripts/install-cross-tools.sh
[ $# = 1 ] || scripts/build-release.sh "$release"
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

(cd "$release" && sha256sum --check SHA256SUMS)
python3 -m unittest --verbose testing.platforms.test_{packages,mixed_mesh}
old=$(scripts/build-deb.sh "$work" "${BLINDMESH_OLD:-$(scripts/build-first-release.sh)}")
testing/platforms/under-systemd.sh "$old" "$release"/blindmesh_*_"$(dpkg --print-architecture)".deb
scripts/check-macos.sh
testing/platforms/vectors.sh aarch64-unknown-linux-musl
testing/platforms/vectors.sh armv7-unknown-linux-musleabihf
python3 -m unittest --verbose testing.platforms.test_over_4_gib

size=$(stat -c %s "$release/blindmesh-gateway-armv7")
if [ "$size" -ge 8000000 ]; then
    echo "the gateway's program has $size bytes, and should be under 8 MB" >&2
    exit 1
fi
