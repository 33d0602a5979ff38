#!/usr/bin/env bash
# Builds the Debian package:  build-deb.sh amd64|arm64|armhf [OUTPUT_DIRECTORY]
# For another architecture it needs Rust's standard library for that target, Debian's cross compiler
# (gcc-aarch64-linux-gnu and libc6-dev-arm64-cross, or gcc-arm-linux-gnueabihf and libc6-dev-armhf-cross), and qemu-user,
# since the program writes its own manual. PROFILE=quick leaves out link-time optimisation.
set -euo pipefail
# shellcheck source=packaging/common.sh
. "$(dirname "$0")/common.sh"

build driftcast "${PROFILE:-release}"
program=$root/usr/bin/driftcast
driftcast() { "${emulator[@]}" "$program" "$@"; }

install -D -s --strip-program "$gnu-strip" "$built/driftcast" "$program"
version=$(driftcast --version | cut -d ' ' -f 2)
for file in packaging/*.service; do put "$file" "lib/systemd/system/${file##*/}"; done
for file in packaging/*.toml; do put "$file" "etc/driftcast/${file##*/}"; done
for file in CHANGELOG.md docs/*.md; do put "$file" "usr/share/doc/driftcast/${file##*/}"; done
driftcast completions bash | put /dev/stdin usr/share/bash-completion/completions/driftcast
driftcast completions zsh | put /dev/stdin usr/share/zsh/vendor-completions/_driftcast
driftcast completions fish | put /dev/stdin usr/share/fish/vendor_completions.d/driftcast.fish
driftcast manual "$root/usr/share/man/man1"
gzip -9n "$root"/usr/share/man/man1/*

for script in postinst prerm postrm; do put "packaging/debian/$script" "DEBIAN/$script" 755; done
(cd "$root" && find etc -type f -printf '/%p\n' | sort) | put /dev/stdin DEBIAN/conffiles
pack driftcast "$version" packaging/debian/control "$program"
