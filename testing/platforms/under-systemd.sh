#!/usr/bin/env bash
# Boots a small Debian with no network, and there starts the first release, kills it, and upgrades it to this package.
# It then has the packaged service try a release from the office.
# Needs root.
# usage: testing/platforms/under-systemd.sh PACKAGE.deb
set -euo pipefail
here=$(realpath "$(dirname "$0")")
base=$(realpath "${BLINDMESH_CROSS:-$here/../../target/cross}")/debian

if [ ! -d "$base" ]; then
    mirror=$(apt-get indextargets --format '$(REPO_URI)' 'Origin: Debian' 'Label: Debian' | sed -n 1p)
    rm -rf "$base.new"
    debootstrap --variant=minbase --include=systemd,systemd-sysv,adduser,ca-certificates bookworm "$base.new" "$mirror" >/dev/null
    mv "$base.new" "$base"
fi
root=$(mktemp -d "$base.XXXX")
trap 'rm -rf --one-file-system "$root"' EXIT
cp -a "$base/." "$root"
old=${BLINDMESH_OLD:-$("$here/../../scripts/build-first-release.sh")}
old=$("$here/../../scripts/build-deb.sh" "$root" "$old")
mv "$old" "$root/old.deb"
cp "$1" "$root/new.deb"
cp "$here/inside-systemd.sh" "$root/"
cat >"$root/etc/systemd/system/trial.service" <<END
[Unit]
After=multi-user.target
Wants=multi-user.target
SuccessAction=poweroff
FailureAction=poweroff
[Service]
Type=oneshot
ExecStart=/bin/bash /inside-systemd.sh
StandardOutput=file:/trial.log
END

timeout 600 systemd-nspawn --quiet --directory "$root" --register=no --keep-unit --private-network --console=passive \
    --boot systemd.unit=trial.service systemd.show_status=no
cat "$root/trial.log"
[ "$(tail -1 "$root/trial.log")" = passed ]
