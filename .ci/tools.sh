#!/usr/bin/env bash
# Installs what the checks need: Debian's packages on the system, and everything else under the given directory.
set -euo pipefail
tools=$(realpath -m "$1")

debian=(
    adduser binutils bzip2 ca-certificates curl direwolf e2fsprogs exfat-fuse exfatprogs faketime g++ gcc
    gcc-aarch64-linux-gnu gcc-arm-linux-gnueabihf gpg gpg-agent iproute2 jq libc6-dev-arm64-cross
    libc6-dev-armhf-cross lintian lz4 man-db mount nftables opensc openssh-client openssl p7zip pkg-config procps
    qemu-system-arm qemu-user rsync shellcheck softhsm2 strace systemd util-linux valgrind xz-utils zip zstd
)

install_debian() {
    local installed
    installed=$(dpkg-query -W -f '${db:Status-Status}\n' "${debian[@]}" 2>/dev/null | grep -cx installed || true)
    [ "$installed" -lt "${#debian[@]}" ] || return 0
    local apt=(apt-get -qq -o DPkg::Lock::Timeout=300 -o Acquire::Retries=3)
    "${apt[@]}" update
    DEBIAN_FRONTEND=noninteractive "${apt[@]}" install -y --no-install-recommends --no-upgrade "${debian[@]}" >/dev/null
}

# Runs an installer unless the same command has already filled the directory. Downloads get three tries.
once() {
    local dir=$tools/$1 try
    shift
    [ "$(cat "$dir/.installed" 2>/dev/null)" != "$*" ] || return 0
    for try in 1 2 3; do
        rm -rf "$dir"
        if "$1" "$dir" "${@:2}"; then
            echo "$*" >"$dir/.installed"
            return 0
        fi
        sleep $((5 * try))
    done
    return 1
}

conda() { micromamba create --quiet --yes --channel conda-forge --prefix "$@" >/dev/null; }
# Unpacked and not installed, since installing these packages of Debian's would start their servers.
unpack() {
    mkdir -p "$1" && (cd "$1" && { apt-get -qq download "$2" 2>/dev/null ||
        { apt-get -qq update && apt-get -qq download "$2"; }; } && dpkg-deb --extract "$2"_*.deb .)
}
python() { python3 -m venv "$1" && "$1/bin/pip" install --quiet "${@:2}"; }

command -v micromamba >/dev/null || { echo "install micromamba first: it fetches OPA and the Arm toolchain" >&2; exit 1; }
mkdir -p "$tools"
install_debian &
debian_job=$!
once python python numpy==2.4.6 cryptography==51.0.1 ruff==0.17.8 mypy==2.5.0 &
python_job=$!
once opa conda opa=1.17
once seaweedfs conda seaweedfs=4.18
once rust conda rust=1.94 rust-src=1.94 rust-std-aarch64-unknown-linux-gnu=1.94
wait "$debian_job"
wait "$python_job"
once promtool unpack prometheus
once nginx unpack nginx
once tinyproxy unpack tinyproxy-bin
mkdir -p "$tools/bin"
ln -sf "$tools/opa/bin/opa" "$tools/seaweedfs/bin/weed" "$tools/promtool/usr/bin/promtool" \
    "$tools/nginx/usr/sbin/nginx" "$tools/tinyproxy/usr/bin/tinyproxy" "$tools/bin"
