#!/usr/bin/env bash
# Makes a release and tries it: ARM programs under qemu, the Windows program under wine, the Debian package under systemd,
# the wheels and the image. It installs what it needs on Debian, as root.
# It takes about an hour, and 26 GB of TMPDIR, so test.sh leaves it out.
# usage: scripts/test-platforms.sh [RELEASE_DIR]    (by default: a fresh one, in target/dist)
set -euo pipefail
repo=$(realpath "$(dirname "$0")/..")
export BLINDMESH_RELEASE=$(realpath -m "${1:-$repo/target/dist}")
cd "$repo"

scripts/install-debian-packages.sh qemu-arm-static:qemu-user-static /usr/lib/wine/wine64:wine64 strace:strace \
    buildah:buildah debootstrap:debootstrap systemd-nspawn:systemd-container dpkg-shlibdeps:dpkg-dev
scripts/install-cross-tools.sh
tools=$(realpath "${BLINDMESH_CROSS:-target/cross}")
"$tools/venv/bin/pip" install --quiet --disable-pip-version-check --constraint scripts/requirements.txt boto3 fsspec
testing/platforms/wine.sh cmd /c exit
[ $# = 1 ] || scripts/build-release.sh "$BLINDMESH_RELEASE"
(cd "$BLINDMESH_RELEASE" && sha256sum --check SHA256SUMS)

logs=$tools/logs
rm -rf "$logs" && mkdir "$logs"
results=$logs/results

# Runs one part in the background, once there are four cores for it.
part() {
    local name=$1
    shift
    while [ "$(jobs -r | wc -l)" -ge $((($(nproc) + 3) / 4)) ]; do wait -n; done
    {
        local started=$SECONDS outcome=passed
        "$@" &>"$logs/$name" || outcome=FAILED
        echo "$outcome: $name, in $((SECONDS - started)) s; see $logs/$name" | tee -a "$results"
    } &
}

unittest=("$tools/venv/bin/python" -m unittest --verbose)
part over-4-gib "${unittest[@]}" testing.platforms.test_over_4_gib -k test_an_object
part over-4-gib-compressed "${unittest[@]}" testing.platforms.test_over_4_gib -k test_a_compressed
part over-4-gib-watched "${unittest[@]}" testing.platforms.test_over_4_gib -k test_a_watched
part mixed-mesh "${unittest[@]}" testing.platforms.test_mixed_mesh
part windows "${unittest[@]}" testing.platforms.test_windows
part packages "${unittest[@]}" testing.platforms.test_packages
part systemd testing/platforms/under-systemd.sh "$BLINDMESH_RELEASE"/blindmesh_*_"$(dpkg --print-architecture)".deb
part vectors-armv7 testing/platforms/vectors.sh armv7-unknown-linux-musleabihf
part vectors-aarch64 testing/platforms/vectors.sh aarch64-unknown-linux-musl
part vectors-windows testing/platforms/vectors.sh x86_64-pc-windows-gnullvm
part macos scripts/check-macos.sh
wait

failed=$(grep -c ^FAILED "$results" || true)
echo "$(grep -c ^passed "$results" || true) passed, $failed failed"
[ "$failed" = 0 ]
