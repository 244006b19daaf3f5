#!/usr/bin/env bash
# Builds one static Linux program, and prints its path. Run scripts/install-cross-tools.sh first.
# usage: scripts/build-static.sh OUT_DIR [gateway-]{x86_64|aarch64|armv7}
set -euo pipefail
out=$(realpath -m "$1")
build=$2
cd "$(dirname "$0")/.."
tools=$(realpath "${BLINDMESH_CROSS:-target/cross}")
# shellcheck source=/dev/null
source "$tools/env"

case ${build#gateway-} in
    x86_64) target=x86_64-unknown-linux-musl ;;
    aarch64) target=aarch64-unknown-linux-musl ;;
    armv7) target=armv7-unknown-linux-musleabihf ;;
    *) echo "there is no build called $build" >&2; exit 2 ;;
esac
profile=release
flags=()
if [[ $build == gateway-* ]]; then
    profile=gateway
    flags=(--no-default-features)
fi

# A folder each, so that several can be built at once.
export CARGO_TARGET_DIR=$tools/$build CARGO_PROFILE_RELEASE_STRIP=true
cargo zigbuild --locked -p blindmesh --profile $profile --target $target "${flags[@]}"
install -D "$CARGO_TARGET_DIR/$target/$profile/blindmesh" "$out/blindmesh-$build"
echo "$out/blindmesh-$build"
