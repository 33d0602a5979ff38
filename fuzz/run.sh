#!/usr/bin/env bash
# Fuzzes every target side by side, one core each: fuzz/run.sh [SECONDS [TARGET...]]
# Needs a nightly compiler and `cargo install --locked cargo-fuzz`.
# An input that fails is saved in fuzz/artifacts. Once the fault is fixed, move it to fuzz/regressions, keeping the
# target's name at the start of its own, and `cargo test` will replay it.
set -euo pipefail
cd "$(dirname "$0")"
seconds=${1:-600}
targets=("${@:2}")
[ ${#targets[@]} -gt 0 ] || mapfile -t targets < <(cargo +nightly fuzz list)

# The parsers have no unsafe code for a sanitizer to check, and tracing comparisons slows every signature check.
cargo +nightly fuzz build --release --sanitizer none --no-trace-compares
host=$(rustc +nightly --print host-tuple)
jobs=()
for target in "${targets[@]}"; do
    mkdir -p artifacts "corpus/$target"
    RAYON_NUM_THREADS=1 "target/$host/release/$target" "corpus/$target" -artifact_prefix="artifacts/$target-" \
        -max_total_time="$seconds" -max_len=1024 -len_control=20 -rss_limit_mb=512 -timeout=60 2>"artifacts/$target.log" &
    jobs+=($!)
done

status=0
for index in "${!targets[@]}"; do
    wait "${jobs[index]}" || status=1
    echo "${targets[index]}: $(tail -n 1 "artifacts/${targets[index]}.log")"
done
exit $status
