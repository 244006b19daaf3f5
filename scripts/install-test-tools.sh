#!/usr/bin/env bash
# Installs the real clients and tools that the tests drive, on Debian. Does nothing if they are there.
# Python packages, from scripts/requirements.txt, promtool, nextest, Mosquitto and two S3 servers go into .venv.
set -euo pipefail
cd "$(dirname "$0")/.."

# Each line is a command that the tests run, and the Debian package that has it.
tools=(
    "cc build-essential"
    "python3 python3"
    "ip iproute2"
    "iptables-restore iptables"
    "mkfs.ext4 e2fsprogs"
    "mkfs.exfat exfatprogs"
    "mount.exfat-fuse exfat-fuse"
    "strace strace"
    "faketime faketime"
    "openssl openssl"
    "rclone rclone"
    "bzip2 bzip2"
    "xz xz-utils"
    "zstd zstd"
    "chromium chromium"
    "jq jq"
    "Rscript r-base-core"
    "dpkg-shlibdeps dpkg-dev"
    "systemd-analyze systemd"
)

as_root() {
    if [ "$(id -u)" = 0 ]; then "$@"; else sudo "$@"; fi
}

install_debian_packages() {
    local missing=() tool command package
    for tool in "${tools[@]}"; do
        read -r command package <<<"$tool"
        PATH="$PATH:/usr/sbin:/sbin" command -v "$command" >/dev/null || missing+=("$package")
    done
    python3 -c 'import ensurepip' 2>/dev/null || missing+=(python3-venv)
    [ ${#missing[@]} = 0 ] && return

    if ! command -v apt-get >/dev/null; then
        echo "Install your system's equivalents of these Debian packages, then run this again: ${missing[*]}" >&2
        exit 1
    fi
    as_root apt-get update -qq
    as_root env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends "${missing[@]}"
}

install_python_packages() {
    cmp -s scripts/requirements.txt .venv/requirements.txt && return
    python3 -m venv .venv
    .venv/bin/pip install --quiet --disable-pip-version-check -r scripts/requirements.txt
    cp scripts/requirements.txt .venv/requirements.txt
}

# Debian 12 has it only in the server's package, and installing that would start a server on port 9090.
install_promtool() {
    PATH="$PATH:.venv/bin" command -v promtool >/dev/null && return
    local package=prometheus
    as_root apt-get update -qq
    apt-cache show promtool 2>/dev/null | grep -q . && package=promtool
    (cd .venv && apt-get download -qq -o APT::Sandbox::User="$(id -un)" "$package")
    dpkg-deb --fsys-tarfile .venv/"$package"_*.deb | tar -x -C .venv --strip-components=2 ./usr/bin/promtool
    rm .venv/"$package"_*.deb
}

install_nextest() {
    PATH="$PATH:.venv/bin" command -v cargo-nextest >/dev/null && return
    cargo install --quiet --locked --root .venv cargo-nextest@0.9.143
}

# Debian has neither server. The few scripts in testing/known that need one are skipped without it.
install_bucket_servers() {
    [ -x .venv/servers/bin/garage ] && [ -x .venv/servers/bin/minio ] && return
    command -v micromamba >/dev/null &&
        micromamba create --yes --quiet --prefix "$PWD/.venv/servers" --channel conda-forge garage minio-server ||
        echo "Bugs with real buckets will not be played: they need micromamba to install Garage and MinIO." >&2
}

# Debian's package starts a server too, so it is only for a machine with no micromamba.
install_mosquitto() {
    PATH="$PATH:/usr/sbin:.venv/mqtt/sbin" command -v mosquitto >/dev/null && return
    if command -v micromamba >/dev/null; then
        micromamba create --yes --quiet --prefix "$PWD/.venv/mqtt" --channel conda-forge mosquitto
    else
        as_root env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq mosquitto mosquitto-clients
    fi
}

command -v cargo >/dev/null || { echo "Install Rust first: https://rustup.rs" >&2; exit 1; }
install_debian_packages
install_python_packages
install_promtool
install_nextest
install_bucket_servers
install_mosquitto
cargo fmt --version >/dev/null 2>&1 || rustup component add rustfmt
cargo clippy --version >/dev/null 2>&1 || rustup component add clippy
