"""A bucket's mirror has lost one routine class's statement, and refuses to give another's, as S3 does for an archived object. Its writer restarts, and a third class is revoked.
Right: the head names the revocation. With --control no statement is lost, and one is still unreadable."""

import os

from rigs.bucket import CONTROL, Door, done, link, must, need, publish, rules, start, stop, until


def path_of(version):
    return next((key for key in list(Door.objects) if "statements/" in key and key.endswith(f"-{version}")), None)


def is_named(version):
    return (key := path_of(version)) and bytes.fromhex(os.path.basename(key)[:8]) in Door.objects.get("m/head", b"")


door = Door("A")
must("issuer init A --stamp-bits 8")
lost, archived, _ = (publish("A", rules(cls), cls=cls)["version"] for cls in ("maps", "cargo", "rev"))
writer = start(f"issuer run A --mirror s3://fleet/m {link(7400)}")
need(until(lambda: is_named(lost) and is_named(archived), 30), "the mirror was not written")
stop(writer)
refused = path_of(archived)
door.rule = lambda method, key: 403 if (method, key) == ("GET", refused) else None
if not CONTROL:
    del Door.objects[path_of(lost)]
start(f"issuer run A --mirror s3://fleet/m {link(7400)}")
revocation = publish("A", rules("deny 17"), "--urgent")["version"]
holds = until(lambda: is_named(revocation), 60)
done(holds, f"the head names the revocation: {bool(holds)}; {open('A.run.log').read().splitlines()[-1][-160:]}")
