#!/usr/bin/env bash
# Builds the Debian package:  build-deb.sh amd64|arm64|armhf [OUTPUT_DIRECTORY]
# For another architecture it needs Rust's standard library for that target, Debian's cross compiler
# (gcc-aarch64-linux-gnu and libc6-dev-arm64-cross, or gcc-arm-linux-gnueabihf and libc6-dev-armhf-cross), and qemu-user,
# since the program writes its own manual. PROFILE=quick leaves out link-time optimisation.
set -euo pipefail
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
cd "$repo"

profile=${PROFILE:-release}
if [ "$arch" = "$(dpkg --print-architecture)" ]; then
    cargo build --profile "$profile" --locked -p driftcast
    built=${CARGO_TARGET_DIR:-target}/$profile/driftcast
    emulator=()
else
    cargo build --profile "$profile" --locked -p driftcast --target "$target" --config "target.$target.linker='$gnu-gcc'"
    built=${CARGO_TARGET_DIR:-target}/$target/$profile/driftcast
    emulator=("qemu-$cpu" -L "/usr/$gnu")
fi

root=$(mktemp -d)
trap 'rm -rf "$root"' EXIT
chmod 755 "$root"
program=$root/usr/bin/driftcast
driftcast() { "${emulator[@]}" "$program" "$@"; }
put() { install -D -m "${3:-644}" "$1" "$root/$2"; }

install -D -s --strip-program "$gnu-strip" "$built" "$program"
version=$(driftcast --version | cut -d ' ' -f 2)
for file in packaging/*.service; do put "$file" "lib/systemd/system/${file##*/}"; done
for file in packaging/*.toml; do put "$file" "etc/driftcast/${file##*/}"; done
for file in CHANGELOG.md docs/*.md; do put "$file" "usr/share/doc/driftcast/${file##*/}"; done
put packaging/debian/copyright usr/share/doc/driftcast/copyright
gzip -9n <packaging/debian/changelog | put /dev/stdin usr/share/doc/driftcast/changelog.gz
driftcast completions bash | put /dev/stdin usr/share/bash-completion/completions/driftcast
driftcast completions zsh | put /dev/stdin usr/share/zsh/vendor-completions/_driftcast
driftcast completions fish | put /dev/stdin usr/share/fish/vendor_completions.d/driftcast.fish
driftcast manual "$root/usr/share/man/man1"
gzip -9n "$root"/usr/share/man/man1/*

glibc=$("$gnu-objdump" -p "$program" | grep -oE 'GLIBC_[0-9.]+' | cut -d _ -f 2 | sort -V | tail -n 1)
sed -e "s/@VERSION@/$version/; s/@ARCH@/$arch/; s/@GLIBC@/$glibc/; s/@SIZE@/$(du -sk "$root" | cut -f 1)/" \
    packaging/debian/control | put /dev/stdin DEBIAN/control
for script in postinst prerm postrm; do put "packaging/debian/$script" "DEBIAN/$script" 755; done
(cd "$root" && find etc -type f -printf '/%p\n' | sort) | put /dev/stdin DEBIAN/conffiles
(cd "$root" && find lib usr -type f -print0 | sort -z | xargs -0 md5sum) | put /dev/stdin DEBIAN/md5sums

mkdir -p "$out"
dpkg-deb --root-owner-group -Zxz --build "$root" "$out/driftcast_${version}_$arch.deb"
