# shellcheck shell=bash disable=SC2034
# What the packaging scripts share. It reads their two arguments, and gives them a directory `root` to fill.
umask 022
arch=${1:-}
case $arch in
amd64) cpu=x86_64 gnu=x86_64-linux-gnu target=x86_64-unknown-linux-gnu ;;
arm64) cpu=aarch64 gnu=aarch64-linux-gnu target=aarch64-unknown-linux-gnu ;;
armhf) cpu=arm gnu=arm-linux-gnueabihf target=armv7-unknown-linux-gnueabihf ;;
*) echo "usage: $0 amd64|arm64|armhf [OUTPUT_DIRECTORY]" >&2; exit 2 ;;
esac
repo=$(realpath "$(dirname "$0")/..")
out=$(realpath -m "${2:-$repo/dist}")
cd "$repo" || exit

temp=$(mktemp -d)
trap 'rm -rf "$temp"' EXIT
root=$temp/root

put() { install -D -m "${3:-644}" "$1" "$root/$2"; }

# Builds a crate in a profile. Sets `built` to the directory of the result, and `emulator` to what can run that.
build() {
    if [ "$arch" = "$(dpkg --print-architecture)" ]; then
        cargo build --profile "$2" --locked -p "$1"
        built=${CARGO_TARGET_DIR:-target}/$2 emulator=()
    else
        cargo build --profile "$2" --locked -p "$1" --target "$target" --config "target.$target.linker='$gnu-gcc'"
        built=${CARGO_TARGET_DIR:-target}/$target/$2 emulator=("qemu-$cpu" -L "/usr/$gnu")
    fi
}

# Makes a package of `root`, and empties that:  pack NAME VERSION CONTROL_FILE FILE_THAT_NEEDS_GLIBC
pack() {
    local glibc
    put packaging/debian/copyright "usr/share/doc/$1/copyright"
    gzip -9n <packaging/debian/changelog | put /dev/stdin "usr/share/doc/$1/changelog.gz"
    glibc=$("$gnu-objdump" -p "$4" | grep -oE 'GLIBC_[0-9.]+' | cut -d _ -f 2 | sort -V | tail -n 1)
    sed -e "s/@VERSION@/$2/; s/@ARCH@/$arch/; s/@GLIBC@/$glibc/; s/@SIZE@/$(du -sk "$root" | cut -f 1)/" "$3" |
        put /dev/stdin DEBIAN/control
    (cd "$root" && find . -type f ! -path './DEBIAN/*' ! -path './etc/*' -printf '%P\0' | sort -z | xargs -0 md5sum) |
        put /dev/stdin DEBIAN/md5sums
    mkdir -p "$out"
    dpkg-deb --root-owner-group -Zxz --build "$root" "$out/$1_$2_$arch.deb"
    rm -rf "$root"
}
