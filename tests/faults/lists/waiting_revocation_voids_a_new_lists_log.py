"""A's revocation of keys waits for a signature. Meanwhile a CI runner makes a list and adds ids, and A then accepts the root.
Right: A's list has every id that the runner acknowledged. With --control A has looked at the bucket in between."""

import glob
import shutil

from rigs.bucket import CONTROL, done, init, join, must, need, run, write

init(), shutil.move(*glob.glob("A/keys/root*"), "root.key")
need("nothing is revoked" in run("issuer revoke A").stderr, "the revocation does not wait for signatures")
join("runner"), must(f"list init runner cards {write('1')}")
if CONTROL:
    run("issuer status A")
must("list add runner cards 17 --routine"), must("list add runner cards 18")
must("issuer sign A/next-root --key root.key")
need("the keys have changed" in run("issuer accept A A/next-root").stderr, "the root is not in force")
must("list resume A cards")
ids = must("list export A cards").stdout.split()
done(ids == ["1", "17", "18"], f"the list has {ids}")
