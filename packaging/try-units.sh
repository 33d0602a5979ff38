#!/usr/bin/env bash
# Installs an amd64 package in an emulated Debian machine with no network, and checks its units under a real systemd:
# the sandbox, readiness, the watchdog, a hook that reloads nginx, a USB modem that is plugged in late, a reload, an upgrade
# and a purge. Run it after changing a unit.
#   try-units.sh PACKAGE.deb        as root; needs mmdebstrap, e2fsprogs and qemu-system-x86
set -euo pipefail
dir=$(mktemp -d)
trap 'rm -rf "$dir"' EXIT
chmod 755 "$dir"
root=$dir/root

mmdebstrap --quiet --variant=apt bookworm "$root" \
    --include=adduser,curl,dbus,iproute2,jq,linux-image-amd64,netbase,nginx-light,polkitd,systemd-sysv,udev
cp "$1" "$root/driftcast.deb"
install "$(dirname "$0")/try-units-guest.sh" "$root/check"
# The rule is taken from the manual, so that what is tried is what users are told.
sed -n '/^polkit.addRule/,/^});/p' "$(dirname "$0")/../docs/monitoring.md" >"$root/etc/polkit-1/rules.d/driftcast.rules"
printf '%s\n' '[Unit]' 'After=nginx.service dbus.service' 'SuccessAction=poweroff-force' 'FailureAction=poweroff-force' \
    '[Service]' 'ExecStart=/check' 'StandardOutput=file:/dev/console' >"$root/etc/systemd/system/check.service"
mke2fs -q -t ext4 -d "$root" "$dir/disk" 2G

# The kernel leaves the modem alone, and loads no driver for it, until the check authorises it.
options='usbcore.authorized_default=0 systemd.wants=check.service systemd.mask=getty.target'
timeout 1200 qemu-system-x86_64 -m 1G -smp 2 -nographic -nic none -no-reboot -serial mon:stdio -serial null \
    -device qemu-xhci -chardev "file,id=modem,path=$dir/modem" -device usb-serial,chardev=modem,always-plugged=on \
    -kernel "$root"/boot/vmlinuz-* \
    -initrd "$root"/boot/initrd.img-* -drive "file=$dir/disk,format=raw,if=virtio" \
    -append "root=/dev/vda rw console=ttyS0 quiet panic=-1 $options" \
    </dev/null | tee "$dir/console"
grep -q '^the units work' "$dir/console"
[ -s "$dir/modem" ] || { echo "the USB modem was sent nothing" >&2; exit 1; }
