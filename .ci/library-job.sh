#!/usr/bin/env bash
# Installs the C library's packages, builds C programs against them, and runs the main job with the example: an issuer
# gives a bundle and a revocation to a depot's pump and stops; a second pump then gets both from the first alone.
#   library-job.sh PROGRAM PACKAGE...
set -euo pipefail
tests=$(realpath "$(dirname "$0")/../crates/driftcast-c/tests")

# Namespaces of its own give it fixed ports, end every daemon however the script ends, and keep the machine as it is.
if [ "$$" != 1 ]; then
    dir=$(mktemp -d)
    trap 'rm -rf "$dir"' EXIT
    mapfile -t files < <(realpath "$0" "$@")
    env --chdir "$dir" unshare --net --pid --fork --kill-child --mount-proc "${files[@]}"
    exit
fi
ip link set lo up
program=$1
driftcast() { "$program" "$@"; }
trap '[ $? = 0 ] || tail -n 40 ./*.log' EXIT

mkdir root
for package in "${@:2}"; do dpkg-deb --extract "$package" root; done
lib=$(dirname "$PWD"/root/usr/lib/*/libdriftcast.a)
export PKG_CONFIG_SYSROOT_DIR=$PWD/root PKG_CONFIG_LIBDIR=$lib/pkgconfig LD_LIBRARY_PATH=$lib
read -ra shared <<<"$(pkg-config --cflags --libs driftcast)"
read -ra static <<<"$(pkg-config --cflags --libs --static driftcast)"
strict=(-g -Wall -Wextra -pedantic -Werror)
example=root/usr/share/doc/libdriftcast-dev/examples/pump.c
gcc "${strict[@]}" -std=c99 $example "${shared[@]}" -o pump
gcc "${strict[@]}" -std=c99 $example "${static[@]/-ldriftcast/-l:libdriftcast.a}" -o static-pump
g++ "${strict[@]}" -x c++ "$tests/interface.c" "${static[@]/-ldriftcast/-l:libdriftcast.a}" -o interface

declared=$(grep -oP '^\S.*\b\Kdriftcast_\w+(?=\()' root/usr/include/driftcast.h | sort)
diff <(echo "$declared") <(nm --dynamic --defined-only --just-symbols "$lib/libdriftcast.so" | sort)
diff <(echo "$declared") <(nm --extern-only --defined-only --just-symbols "$lib/libdriftcast.a" | sort)
bytes=$(stat -L -c %s "$lib/libdriftcast.so")
echo "the shared library has $bytes bytes"

await() {
    local deadline=$((SECONDS + 300))
    until "$@"; do
        [ "$SECONDS" -lt "$deadline" ] || { echo "this never came true: $*"; return 1; }
        sleep 0.2
    done
}

# Starts a pump, whose input stays open until stop_pump:  start_pump NAME LINKS COMMAND...
declare -A input job
start_pump() {
    local fd
    printf 'data = "%s"\ntrust = "issuer/trust.json"\nlink = [%s]\n' "$1" "$2" >"$1.toml"
    ./pump "$1.toml" enrol
    mkfifo "$1.in"
    (
        for fd in "${input[@]}"; do exec {fd}>&-; done
        exec "${@:3}" "$1.toml" <"$1.in" >"$1.log" 2>&1
    ) &
    job[$1]=$!
    exec {fd}>"$1.in"
    input[$1]=$fd
}
stop_pump() {
    local fd=${input[$1]}
    exec {fd}>&-
    wait "${job[$1]}"
}
pump_says() {
    echo "$2" >&"${input[$1]}"
    grep -qx "$2 $3" "$1.log"
}
has_rules() {
    grep -qx "rules is at version $version in $PWD/$1/active/rules" "$1.log" && cmp "$1/active/rules" rules
}
publish_rules() {
    openssl rand -hex $((8 * $1)) | fold -w 16 >>rules
    version=$(driftcast issuer publish issuer rules rules --urgent --json | jq -r .version)
}

for fleet in issuer foreign; do
    driftcast issuer init $fleet --stamp-bits 16
    driftcast list init $fleet cards <(echo stolen)
done
publish_rules 20000
cp issuer/trust.json .
driftcast issuer export issuer first.parcel
driftcast issuer export foreign foreign.parcel

"$program" issuer run issuer --link 'udp://127.0.0.1:7001?peer=127.0.0.1:7002' >issuer.log 2>&1 &
issuer_job=$!
start_pump depot '"udp://127.0.0.1:7002?peer=127.0.0.1:7001", "udp://127.0.0.1:7003?peer=127.0.0.1:7004"' ./static-pump
await has_rules depot
await pump_says depot 4000 "may fill up"
driftcast list add issuer cards 4000
publish_rules 50
await pump_says depot 4000 "is revoked"
await has_rules depot
kill "$issuer_job"
wait "$issuer_job"

# Threads that have been told to end may not have yet, so only what is certainly lost counts as a leak.
# The optimiser branches on undefined bytes where that cannot matter, as in an empty Option, so those are not checked.
start_pump truck '"udp://127.0.0.1:7004?peer=127.0.0.1:7003"' valgrind --quiet --error-exitcode=9 --fair-sched=yes \
    --undef-value-errors=no --leak-check=full --show-leak-kinds=definite,indirect --errors-for-leak-kinds=definite,indirect ./pump
await has_rules truck
await pump_says truck 4000 "is revoked"
await pump_says truck 4001 "may fill up"
if grep "4000 may fill up" truck.log; then exit 1; fi
[ "$(driftcast device status --config depot.toml --json | jq -r '"\(.daemon) \(.classes.rules.version)"')" = "running $version" ]
stop_pump truck
stop_pump depot
echo "the main job works in C"

driftcast issuer retire issuer rules
driftcast issuer export issuer second.parcel
./interface
