#!/usr/bin/env bash
# Builds the OCI image for archives from the static programs in a folder, and prints its path. Needs buildah.
# usage: scripts/build-image.sh DIR
set -euo pipefail
out=$(realpath "$1")
cd "$(dirname "$0")/.."
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

mkdir -p "$work/files/empty"
cp "$out/blindmesh-x86_64" "$work/files/blindmesh-amd64"
cp "$out/blindmesh-aarch64" "$work/files/blindmesh-arm64"
cp "$out/blindmesh-armv7" "$work/files/blindmesh-arm"
# Mozilla's list alone: the bundle in /etc/ssl also has whatever this machine's owner has chosen to trust.
cat /usr/share/ca-certificates/mozilla/*.crt >"$work/files/ca-certificates.crt"

buildah=(buildah --root "$work/store" --runroot "$work/run" --storage-driver vfs)
for platform in linux/amd64 linux/arm64 linux/arm/v7; do
    "${buildah[@]}" build --quiet --isolation chroot --platform $platform --manifest blindmesh \
        --file packaging/image/Containerfile "$work/files" >&2
done
"${buildah[@]}" manifest push --quiet --all blindmesh "oci-archive:$out/blindmesh-image.tar:blindmesh"
echo "$out/blindmesh-image.tar"
