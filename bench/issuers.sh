#!/usr/bin/env bash
# Times an urgent one-line change from the start of `publish` until a gateway has it active, with default settings.
#   issuers.sh DRIFTCAST [--bucket]
# With --bucket it needs SeaweedFS's `weed`. Before each timed publication, another machine's is killed part way.
set -euo pipefail
driftcast=$(realpath "$1") bucket=${2:-} rounds=20
dir=$(mktemp -d)
trap 'jobs -p | xargs -r kill -9; rm -rf "$dir"' EXIT
cd "$dir"
ms() { echo $((${EPOCHREALTIME/./} / 1000)); }

state=()
if [ "$bucket" ]; then
    export AWS_ENDPOINT_URL=http://127.0.0.1:18333 AWS_ACCESS_KEY_ID=bench AWS_SECRET_ACCESS_KEY=bench-secret
    echo '{"identities": [{"name": "bench", "actions": ["Admin", "Read", "Write", "List"],
        "credentials": [{"accessKey": "bench", "secretKey": "bench-secret"}]}]}' >s3.json
    weed server -dir=. -ip=127.0.0.1 -s3 -s3.config=s3.json -s3.port=18333 -master.port=19433 -volume.port=18080 \
        -filer.port=18988 -s3.port.iceberg=0 -master.telemetry=false -master.volumeSizeLimitMB=256 -volume.max=100 \
        -volume.minFreeSpace=0 &>weed.log &
    state=(--state s3://fleet/issuer)
fi
for _ in {1..60}; do
    if "$driftcast" issuer init issuer "${state[@]}" &>init.log; then break; fi
    sleep 1
done
if [ "$bucket" ]; then
    "$driftcast" issuer join doomed "${state[@]}" --trust issuer/trust.json --key issuer/keys/release-*.key >/dev/null
fi
"$driftcast" device init gateway --trust issuer/trust.json >/dev/null
"$driftcast" issuer run issuer --link udp://127.0.0.1:17402 &>issuer.log &
"$driftcast" device run gateway --trust issuer/trust.json \
    --link 'udp://127.0.0.1:17403?peer=127.0.0.1:17402&rate=100000000' &>gateway.log &

deliver() {
    "$driftcast" issuer publish issuer "$1" "$1" --urgent &>publish.log
    published=$(ms)
    until cmp -s "$1" "gateway/active/$1"; do sleep 0.005; done
}
summary() { sort -n | awk '{ all[NR] = $1 } END { printf "median %d ms, slowest %d ms", all[int((NR + 1) / 2)], all[NR] }'; }

for bytes in 50000 8000000; do
    class=list-$bytes
    head -c $((bytes * 16 / 33)) /dev/urandom | od -An -vtx1 | tr -d ' ' >"$class"
    deliver "$class"
    for round in $(seq $rounds); do
        if [ "$bucket" ]; then
            { cat "$class"; echo "doomed $round"; } >other
            (timeout -s KILL "$((round * 15))e-3" "$driftcast" issuer publish doomed "$class" other || true) &>/dev/null
        fi
        echo "deny $round" >>"$class"
        began=$(ms)
        deliver "$class"
        echo $((published - began)) >>"$class.published"
        echo $(($(ms) - began)) >>"$class.active"
    done
    echo "$bytes bytes: published: $(summary <"$class.published"); active: $(summary <"$class.active")"
done
