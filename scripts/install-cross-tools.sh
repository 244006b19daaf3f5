#!/usr/bin/env bash
# Puts what builds for other machines into $BLINDMESH_CROSS (by default target/cross), with a file `env` to source.
# Zig, from PyPI, compiles the C and links. Rust's own libraries come from rustup.
# usage: scripts/install-cross-tools.sh [--debian-rust]
#   --debian-rust  Where rustup has no server: unpack Debian 12's rustc-web there, and build those libraries from source.
set -euo pipefail
cd "$(dirname "$0")/.."
mkdir -p "${BLINDMESH_CROSS:=target/cross}"
cd "$BLINDMESH_CROSS"
tools=$(pwd -P)
[ -e env ] && [ $# = 0 ] && exit

python3 -m venv venv
# Later Zigs put their own allocator in the place of musl's. With that one, an archive's memory grows for as long as it serves.
venv/bin/pip install --quiet --disable-pip-version-check ziglang==0.15.2 cargo-zigbuild==0.25.1 hatchling==1.33.0
cat >env.new <<END
export PATH="$tools/venv/bin:\$PATH"
export ZIG_GLOBAL_CACHE_DIR="$tools/zig" ZIG_LOCAL_CACHE_DIR="$tools/zig" CARGO_ZIGBUILD_CACHE_DIR="$tools/zig"
END

if [ "${1:-}" = --debian-rust ]; then
    needs() { apt-cache depends "$1" | grep -o "$2" | head -1; }
    library=$(needs libstd-rust-web-dev 'libstd-rust-web-[0-9.]\+')
    apt-get download -qq -o APT::Sandbox::User="$(id -un)" rustc-web rust-web-src libstd-rust-web-dev libz3-4 \
        "$library" "$(needs "$library" 'libllvm[0-9]\+')"
    for package in *.deb; do dpkg-deb --extract "$package" rust; done
    rm ./*.deb
    cat >>env.new <<END
export RUSTC="$tools/rust/usr/bin/rustc" LD_LIBRARY_PATH="$tools/rust/usr/lib/$(uname -m)-linux-gnu"
export RUSTC_BOOTSTRAP=1 RUSTFLAGS=-Clink-self-contained=no CARGO_UNSTABLE_BUILD_STD=std,panic_abort,panic_unwind
END
else
    rustup target add {x86_64,aarch64}-unknown-linux-musl armv7-unknown-linux-musleabihf \
        x86_64-pc-windows-gnullvm aarch64-apple-darwin
fi
mv env.new env
