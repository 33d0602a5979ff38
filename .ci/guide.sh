#!/usr/bin/env bash
# Runs every `sh` block of the deployment guide as written, on the machine that its first line names.
#   guide.sh docs/deployment.md PACKAGE.deb
# A machine is a set of namespaces with overlays on the system's directories, so the host is left as it was.
set -euo pipefail
machines=(issuer standby runner gateway truck outpost depot van)
# These start with the files that format 1 wrote, and no package.
old_machines=(old-issuer old-truck)

# As process 1 of its own namespaces, the script takes every daemon and mount with it when it ends.
if [ "$$" != 1 ]; then
    dir=$(mktemp -d)
    trap 'rmdir "$dir"' EXIT
    unshare --net --pid --fork --kill-child --mount-proc "$0" "$1" "$2" "$dir"
    exit
fi
guide=$1 package=$2 dir=$3
umask 022
mount -t tmpfs tmpfs "$dir"
mkdir "$dir"/{usb,blocks,bin}
cp "$package" "$dir/usb"
install "$(dirname "$0")/systemctl.py" "$dir/bin/systemctl"
export PATH=$dir/bin:$PATH
declare -A holder

on() { nsenter --target "${holder[$1]}" --mount --net "${@:2}"; }

boot() {
    local path
    unshare --mount --net sleep infinity &
    holder[$1]=$!
    until [ "$(cat "/proc/$!/comm")" = sleep ]; do sleep 0.05; done
    for path in etc srv usr var; do
        mkdir -p "$dir/$1/$path"/{upper,work}
        on "$1" mount -t overlay overlay \
            -o "lowerdir=/$path,upperdir=$dir/$1/$path/upper,workdir=$dir/$1/$path/work" "/$path"
    done
    on "$1" sh -ec "mount -t tmpfs tmpfs /run; mount -t tmpfs tmpfs /media; mount --mkdir --bind $dir/usb /media/usb"
    on "$1" ip link set lo up
    on "$1" rm -f /var/lib/man-db/auto-update # Indexing every man page would take most of the time.
    on "$1" tee /etc/hosts >/dev/null <<END
127.0.0.1 localhost
192.0.2.1 issuer.example.net
192.0.2.2 gateway.example.net
192.0.2.9 s3.example.net
198.18.0.1 proxy.example.net
203.0.113.2 uplink.example.net
END
}

# cable MACHINE MACHINE INTERFACE NETWORK
cable() {
    ip link add "$3" netns "${holder[$1]}" type veth peer name "$3" netns "${holder[$2]}"
    on "$1" sh -ec "ip address add $4.1/24 dev $3; ip link set $3 up"
    on "$2" sh -ec "ip address add $4.2/24 dev $3; ip link set $3 up"
}

# plug MACHINE NUMBER
plug() {
    ip link add "$1" type veth peer name eth0 netns "${holder[$1]}"
    ip link set "$1" master office up
    on "$1" sh -ec "ip address add 192.0.2.$2/24 dev eth0; ip link set eth0 up"
}

# The S3 server gets a /tmp of its own, for its data and its sockets.
serve_s3() {
    # shellcheck disable=SC2016
    unshare --mount sh -ec 'exec 9<"$0"; mount -t tmpfs tmpfs /tmp; cd /tmp; cat >s3.json; exec /proc/self/fd/9 "$@"' \
        "$(command -v weed)" server -dir=. -ip=192.0.2.9 -s3 -s3.config=s3.json -master.telemetry=false \
        -master.volumeSizeLimitMB=64 -volume.max=100 -volume.minFreeSpace=0 >"$dir/s3.log" 2>&1 <<'END'
{"identities": [{"name": "issuer", "actions": ["Admin", "Read", "Write", "List"],
    "credentials": [{"accessKey": "example", "secretKey": "example-secret"}]}]}
END
}

make_bucket() {
    timeout 120 sh -c 'until curl -fsm 20 --aws-sigv4 aws:amz:us-east-1:s3 --user example:example-secret --noproxy "*" \
        -X PUT -d ready -H "x-amz-content-sha256: UNSIGNED-PAYLOAD" -H "content-type: text/plain" \
        http://192.0.2.9:8333/fleet/ready; do sleep 1; done' || { tail "$dir/s3.log"; exit 1; }
}

# age MACHINE USER FIXTURE CONFIG, with the config on standard input. A floor on an overlay in RAM would count as lost.
age() {
    local fixtures
    fixtures=$(realpath "$(dirname "$0")/../crates/driftcast-issuer/tests/fixtures/format-1")
    tar -C "$fixtures" -cf "$dir/old.tar" .
    on "$1" sh -ec "adduser --quiet --system --group --no-create-home $2; cd /srv; tar -xf $dir/old.tar
        mv $3 /var/lib/$2; mount --mkdir -t tmpfs tmpfs /var/lib/$2.floor; mv $3.floor/* /var/lib/$2.floor
        chown -R $2: /var/lib/$2 /var/lib/$2.floor
        mkdir /etc/driftcast; cat >/etc/driftcast/$4"
}

for machine in "${machines[@]}" "${old_machines[@]}"; do boot "$machine"; done
ip link add office type bridge
ip address add 192.0.2.9/24 dev office
ip link set office up
ip link set lo up
serve_s3 &
plug issuer 1
plug gateway 2
plug standby 3
plug runner 4
plug depot 5
cable depot van eth1 198.18.0
# Installing Debian's nginx would have made these.
on gateway mkdir -p /var/lib/nginx /var/log/nginx
cable old-issuer old-truck eth0 192.0.2
cable gateway truck wlan0 198.51.100
cable issuer outpost sat0 203.0.113
age old-issuer driftcast-issuer issuer issuer.toml <<'END'
issuer = "/var/lib/driftcast-issuer"
link = ["udp://0.0.0.0:7402"]
END
age old-truck driftcast device device.toml <<'END'
data = "/var/lib/driftcast"
trust = "/srv/issuer/trust.json"
link = ["udp://0.0.0.0:7402?peer=issuer.example.net:7402"]
END
make_bucket

awk -v to="$dir/blocks/" '/^```/ { file = ($0 == "```sh") ? sprintf("%s%04d", to, NR) : ""; next }
    file { print >file }' "$guide"
for block in "$dir"/blocks/*; do
    where="$guide:$((10#${block##*/}))"
    case $(head -n 1 "$block") in
    "# On every machine") targets=("${machines[@]}") ;;
    "# On the "*) targets=("$(sed -n '1s/# On the //p' "$block" | tr ' ' -)") ;;
    *) echo "$where: the block does not say which machine runs it"; exit 1 ;;
    esac
    for machine in "${targets[@]}"; do
        echo "--- $where, on the $machine, at $SECONDS s"
        on "$machine" timeout --foreground 300 bash -euo pipefail "$block" ||
            { tail -n 30 "$dir"/*/var/upper/log/{driftcast*,opa}.log; exit 1; }
    done
done

on issuer dpkg --purge driftcast
on issuer test -e /var/lib/driftcast-issuer/trust.json
echo "the guide's commands ran in $SECONDS s"
