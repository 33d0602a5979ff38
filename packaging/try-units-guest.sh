#!/usr/bin/env bash
# The half of try-units.sh that runs inside the emulated machine.
set -euo pipefail
[ -e /driftcast.deb ] || { echo "this script is for try-units.sh's machine only" >&2; exit 2; }
trap '[ $? = 0 ] || { echo "failed: $BASH_COMMAND"; journalctl --no-pager -n 60 -u "driftcast*"; }' EXIT

eventually() { timeout 180 bash -c "until $1; do sleep 1; done"; }
issuer() { runuser -u driftcast-issuer -- driftcast issuer "$1" /var/lib/driftcast-issuer "${@:2}"; }
main_pid() { systemctl show --value --property MainPID driftcast; }

dpkg --install /driftcast.deb
# Emulation is too slow for stamps of the default difficulty.
issuer init --stamp-bits 8
install -m 644 /var/lib/driftcast-issuer/trust.json /etc/driftcast/
ip link set lo multicast on
echo 'link = ["multicast://239.255.74.1:7400?interface=lo"]' >>/etc/driftcast/issuer.toml
cat >>/etc/driftcast/device.toml <<'END'
link = ["multicast://239.255.74.1:7400?interface=lo", "serial:///dev/ttyS1?direction=receive", "serial:///dev/ttyUSB0"]
hook = ["revocations=systemctl reload nginx"]
END
runuser -u driftcast -- driftcast device init --config /etc/driftcast/device.toml
systemctl enable --now driftcast-issuer driftcast
curl -fsS 127.0.0.1:7401/health

echo "a bundle arrives, any user can read it, and its hook reloads nginx"
issuer publish revocations /etc/services
eventually 'curl -s 127.0.0.1:7401/status | jq -e ".hooks.revocations.state == \"succeeded\"" >/dev/null'
runuser -u www-data -- cmp /etc/services /var/lib/driftcast/active/revocations
journalctl -u nginx | grep Reloaded
driftcast device status --config /etc/driftcast/device.toml
curl -s 127.0.0.1:7401/status | jq -e '[.transports[].up] == [true, true, false]'

echo "a USB modem that is plugged in after the start is used"
tee /sys/bus/usb/devices/*-*/authorized <<<1
eventually 'curl -s 127.0.0.1:7401/status | jq -e ".transports[2] | .up and .sent_frames > 0" >/dev/null'

echo "a reload refuses bad settings, and takes good ones without a restart"
before=$(main_pid)
echo 'clas = ["revocations", "maps"]' >>/etc/driftcast/device.toml
if systemctl reload driftcast; then exit 1; fi
sed -i 's/^clas /class /' /etc/driftcast/device.toml
systemctl reload driftcast driftcast-issuer
eventually 'curl -s 127.0.0.1:7401/status | jq -e .classes.maps >/dev/null'
eventually 'journalctl -u driftcast-issuer | grep "the settings are reloaded"'
[ "$(main_pid)" = "$before" ]

echo "the watchdog leaves a healthy daemon alone, and replaces a frozen one"
first=$(main_pid)
sleep 75
[ "$(main_pid)" = "$first" ]
kill -STOP "$first"
eventually 'journalctl -u driftcast | grep "Watchdog timeout"'
eventually 'curl -fsS -m 2 127.0.0.1:7401/health 2>/dev/null'
second=$(main_pid)
[ "$second" != "$first" ]
[ "$(systemctl show --value --property NRestarts driftcast-issuer)" = 0 ]

echo "an upgrade restarts the daemon, and a purge stops it and keeps its state"
dpkg --install /driftcast.deb
systemctl is-active driftcast
[ "$(main_pid)" != "$second" ]
dpkg --purge driftcast
[ "$(main_pid)" = 0 ]
cmp /etc/services /var/lib/driftcast/active/revocations
echo "the units work"
