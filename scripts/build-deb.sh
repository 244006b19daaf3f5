#!/usr/bin/env bash
# Builds the Debian package, and prints its path. A program for another kind of machine must be static, and needs qemu.
# usage: scripts/build-deb.sh [OUT_DIR [BINARY]]    (by default: target/, from a fresh release build)
set -euo pipefail
umask 022
repo=$(realpath "$(dirname "$0")/..")
out=$(realpath -m "${1:-$repo/target}")
binary=$(realpath -m "${2:-${CARGO_TARGET_DIR:-$repo/target}/release/blindmesh}")
cd "$repo"
[ $# -ge 2 ] || cargo build --release --locked -p blindmesh
case $(readelf --file-header "$binary" | sed -n 's/ *Machine: *//p') in
    *X86-64) architecture=amd64 emulator=qemu-x86_64-static ;;
    AArch64) architecture=arm64 emulator=qemu-aarch64-static ;;
    ARM) architecture=armhf emulator=qemu-arm-static ;;
    *) architecture=$(dpkg --print-architecture) ;;
esac
program=("$binary")
if [ "$architecture" != "$(dpkg --print-architecture)" ]; then
    program=("$emulator" "$binary")
fi
if [[ $("${program[@]}" --version) == *"TEST BUILD"* ]]; then
    echo "$binary is for tests, and has bugs planted in it: run 'cargo build --release'" >&2
    exit 1
fi

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
root=$work/debian/blindmesh
share=$root/usr/share
version=$("${program[@]}" --version | cut -d' ' -f2)

install -D "$binary" "$root/usr/bin/blindmesh"
install -D -m644 packaging/debian/blindmesh.service -t "$root/lib/systemd/system"
install -D -m644 packaging/debian/30-blindmesh.conf -t "$root/usr/lib/sysctl.d"
libraries=
if [[ $(readelf --dynamic "$binary") == *NEEDED* ]]; then
    strip "$root/usr/bin/blindmesh"
    # dpkg-shlibdeps runs only beside a debian/control, though it needs nothing from it.
    touch "$work/debian/control"
    libraries=", $(cd "$work" && dpkg-shlibdeps -O "$root/usr/bin/blindmesh" | cut -d= -f2-)"
fi
for hook in etc/ppp/ip-up.d/blindmesh etc/network/if-up.d/blindmesh etc/NetworkManager/dispatcher.d/50-blindmesh; do
    install -D packaging/debian/link-up "$root/$hook"
done

"${program[@]}" completions bash | install -D -m644 /dev/stdin "$share/bash-completion/completions/blindmesh"
"${program[@]}" completions zsh | install -D -m644 /dev/stdin "$share/zsh/vendor-completions/_blindmesh"
"${program[@]}" completions fish | install -D -m644 /dev/stdin "$share/fish/vendor_completions.d/blindmesh.fish"
"${program[@]}" man-pages "$share/man/man1"
install -D -m644 README.md CHANGELOG.md docs/*.md -t "$share/doc/blindmesh"
printf 'blindmesh (%s) unstable; urgency=medium\n\n  * See CHANGELOG.md.\n\n -- %s  %s\n' "$version" \
    "$(sed -n 's/^Maintainer: //p' packaging/debian/control)" "$(date -R)" >"$share/doc/blindmesh/changelog"
gzip -9n "$share"/man/man1/* "$share"/doc/blindmesh/*
install -m644 LICENSE "$share/doc/blindmesh/copyright"
install -D -m644 packaging/prometheus/alerts.yml -t "$share/blindmesh"

install -D packaging/debian/{postinst,prerm,postrm} -t "$root/DEBIAN"
(cd "$root" && find etc -type f -printf '/%p\n' | sort >DEBIAN/conffiles)
(cd "$root" && find lib usr -type f -print0 | sort -z | xargs -0 md5sum >DEBIAN/md5sums)
sed -e "s/@VERSION@/$version/; s/@ARCHITECTURE@/$architecture/; s/@LIBRARIES@/$libraries/" \
    -e "s/@SIZE@/$(du -sk "$root" | cut -f1)/" packaging/debian/control >"$root/DEBIAN/control"

mkdir -p "$out"
package=$out/blindmesh_${version}_$architecture.deb
dpkg-deb --root-owner-group --build "$root" "$package" >/dev/null
echo "$package"
