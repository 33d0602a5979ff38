"""A truck is `current` although the issuer's heartbeat has just named a newer version of a delegated class.

A delegate revokes, and the issuer's daemon hears that. A second machine of the bucket writes a parcel. It has no copy of
the delegate's release, so the parcel has only the heartbeat that names it. After the import the truck must have the
revocation, or show that a newer version exists. `--control` writes the parcel on the machine that has the release.
"""

from rigs.bucket import CONTROL, device, done, init, join, link, must, need, publish, start, until
from rigs.conflicts import carry, delegate, on_device, report

init()
delegate("D")
join("B")
must("device init T --trust trust.json")
start(f"issuer run A {link(7001, 7002)}")
start(f"issuer run D {link(7003, 7002)}")
device("G", 7002, 7001, 7003)
publish("D", "deny 1\n", "--urgent")
need(carry("D", "T").returncode == 0, "the truck took no parcel")
newest = publish("D", "deny 1 17\n", "--urgent")["version"]
need(until(lambda: report("B").get("version") == newest, 30), "the issuer did not hear the delegate")
carry("A" if CONTROL else "B", "T")
shown = on_device("T")
done(
    shown["version"] == newest or shown["state"] != "current",
    f"the heartbeat names {newest}; the truck is {shown['state']} at {shown['version']}, and knows of {shown['newest_version']}",
)
