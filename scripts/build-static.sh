#!/usr/bin/env bash
# Builds one program that needs no library, and prints its path. Run scripts/install-cross-tools.sh first.
# usage: scripts/build-static.sh OUT_DIR [gateway-]{x86_64|aarch64|armv7}|windows
set -euo pipefail
out=$(realpath -m "$1")
build=$2
cd "$(dirname "$0")/.."
tools=$(realpath "${BLINDMESH_CROSS:-target/cross}")
# shellcheck source=/dev/null
source "$tools/env"

built=blindmesh program=blindmesh-$build
case ${build#gateway-} in
    windows) target=x86_64-pc-windows-gnullvm built=blindmesh.exe program=blindmesh.exe ;;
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
if [ "$build" = gateway-armv7 ]; then
    # Every armv7 has these shorter instructions. rustc warns that the option may change.
    export RUSTFLAGS="${RUSTFLAGS:-} -Ctarget-feature=+thumb-mode"
fi

# A folder each, so that several can be built at once.
export CARGO_TARGET_DIR=$tools/$build CARGO_PROFILE_RELEASE_STRIP=true
cargo zigbuild --locked -p blindmesh --profile $profile --target $target "${flags[@]}"
install -D "$CARGO_TARGET_DIR/$target/$profile/$built" "$out/$program"
echo "$out/$program"
