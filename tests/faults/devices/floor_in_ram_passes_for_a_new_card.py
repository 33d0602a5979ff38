"""A truck's floor is by mistake in a subdirectory of a tmpfs, such as /run, so each boot loses it and withdraws the bundles.
Right: after a boot `--max-age` fails, even once the bundles are back. With --control there is no boot, and it passes."""

from rigs.disks import CONTROL, active, device, done, fleet, issuer, must, need, private_mounts, publish, run, sh, tmpfs, until

FLOOR = "--floor=run/driftcast"

private_mounts(), tmpfs("run", "16m"), fleet(), issuer()
must(f"device init t --trust trust.json {FLOOR}")
CONTROL or sh("umount run && mount -t tmpfs -o size=16m disk run")
device("t", FLOOR)
need(until(lambda: '"running"' in run(f"device status t {FLOOR} --json").stdout, 60), "the truck did not start")
publish("rev", "deny 17", "--urgent")
need(until(lambda: active("t", "rev"), 150), "no delivery")
passes = until(lambda: run(f"device status t {FLOOR} --max-age 1h").returncode == 0, 10)
done(passes == CONTROL, f"--max-age passes: {passes}")
