#!/usr/bin/env bash
# Builds the C library:  build-library.sh amd64|arm64|armhf [OUTPUT_DIRECTORY]
# It makes the packages libdriftcast0 and libdriftcast-dev, and a tar file with the same library for other systems.
# For another architecture it needs what build-deb.sh does, except the emulator.
set -euo pipefail
# shellcheck source=packaging/common.sh
. "$(dirname "$0")/common.sh"

crate=crates/driftcast-c
soname=libdriftcast.so.0
system_libraries=(-lgcc_s -lpthread -lm -ldl)
build driftcast-c library
version=$(cargo pkgid -p driftcast-c | sed 's/.*[#@]//')

# Cargo's archive exports all of zstd, liblzma and Rust's runtime, which would clash with a host's own copies. So it is
# linked into one object, which keeps only what the interface needs and shows only the interface.
"$gnu-nm" --defined-only --just-symbols --quiet "$built/libdriftcast_c.a" 2>/dev/null | grep -x 'driftcast_[a-z_]*' >"$temp/exported"
mapfile -t wanted < <(sed 's/^/--undefined=/' "$temp/exported")
"$gnu-ld" --relocatable --gc-sections --force-group-allocation "${wanted[@]}" "$built/libdriftcast_c.a" -o "$temp/driftcast.o"
"$gnu-objcopy" --keep-global-symbols "$temp/exported" --strip-unneeded -R .llvmbc -R .llvmcmd -R .comment "$temp/driftcast.o"
"$gnu-ar" crsD "$temp/libdriftcast.a" "$temp/driftcast.o"
# A thread of the library may outlive a stop by a moment, so `nodelete` keeps its code in place after a dlclose().
"$gnu-gcc" -shared -s -Wl,-soname,$soname,--gc-sections,--as-needed,-z,defs,-z,nodelete,-z,relro,-z,now,-z,noexecstack \
    "$temp/driftcast.o" "${system_libraries[@]}" -o "$temp/$soname"

# Each takes a prefix and the directory for libraries in it.
put_runtime() {
    put "$temp/$soname" "$1/$2/libdriftcast.so.$version"
    ln -s "libdriftcast.so.$version" "$root/$1/$2/$soname"
}
put_development() {
    put "$temp/libdriftcast.a" "$1/$2/libdriftcast.a"
    ln -s $soname "$root/$1/$2/libdriftcast.so"
    put $crate/include/driftcast.h "$1/include/driftcast.h"
    put $crate/examples/pump.c "$1/share/doc/libdriftcast-dev/examples/pump.c"
    put docs/c-library.md "$1/share/doc/libdriftcast-dev/c-library.md"
    sed "s|@PREFIX@|/$1|; s|@LIB@|$2|; s|@VERSION@|$version|" packaging/driftcast.pc.in |
        put /dev/stdin "$1/$2/pkgconfig/driftcast.pc"
}

put_runtime usr "lib/$gnu"
echo "libdriftcast 0 libdriftcast0 (>= $version)" | put /dev/stdin DEBIAN/shlibs
echo "activate-noawait ldconfig" | put /dev/stdin DEBIAN/triggers
pack libdriftcast0 "$version" packaging/debian/libdriftcast0.control "$temp/$soname"

put_development usr "lib/$gnu"
pack libdriftcast-dev "$version" packaging/debian/libdriftcast-dev.control "$temp/$soname"

put_runtime usr/local lib
put_development usr/local lib
tar -C "$root/usr/local" --owner 0 --group 0 -czf "$out/libdriftcast_${version}_$arch.tar.gz" include lib share
