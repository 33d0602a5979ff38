#!/usr/bin/env bash
# Runs each case of .ci/cases.txt on its seeds, side by side, and fails if any misses its target.
#   .ci/cases.sh DRIFTCAST_LAB [LIST]
set -euo pipefail
repo=$(dirname "$0")/..
export LAB=$1 CASES=$repo/bench/cases.py
list=${2:-$repo/.ci/cases.txt}
# The cases run in virtual time, so they give way to the tests, which do not. The timeout only ends a run that hangs.
# shellcheck disable=SC2016
one='timeout 900 nice -n 19 python3 -B "$CASES" run "$1" --seed "$2" --lab "$LAB" 2>&1 | sed "s/^/seed $2, /" ||
    { echo "FAILED: $1 on seed $2"; exit 1; }'

awk '/^[^#]/ { if (NF == 1) $0 = $1 " 1 2 3"; for (i = 2; i <= NF; i++) print $1, $i }' "$list" |
    xargs --max-procs "$(nproc)" --max-lines=1 bash -o pipefail -c "$one" case
