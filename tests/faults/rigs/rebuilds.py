"""The move to a clean machine after a theft, as runbook 4 has it."""

import glob
import os
import shutil

from rigs.bucket import CONTROL, device, link, must, need, run, start, until


def carry(at, *devices):
    run(f"issuer export {at} parcel")
    for name in devices:
        run(f"device import {name} parcel")


def rebuild():
    """Makes the issuer N from A's trust file and master key, lets it hear the device `gateway`, and revokes the keys. The control only rotates them."""
    shutil.copy("A/trust.json", "."), must("issuer join N --trust trust.json")
    os.makedirs("N/keys", 0o700, exist_ok=True), shutil.copy("A/keys/master.key", "N/keys/")
    device("gateway", 7000), start(f"issuer run N {link(7001, 7000)}")
    need(until(lambda: '"doubt":"none"' in run("issuer status N --json").stdout, 150), "the issuer has had no neighbour")
    changed = run(f"issuer {'rotate' if CONTROL else 'revoke'} N --key {glob.glob('A/keys/root-*')[0]} --unheard")
    need(changed.returncode == 0 or "the keys have changed" in changed.stderr, changed.stderr)
