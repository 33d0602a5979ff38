"""Right: once the operator has followed "A key was stolen" to the end, the issuer can make a new class. What a revoked key made up uses up no names.

Five thieves in turn leave 255 made-up classes live. After each, the operator revokes and retires the disputed classes, as told.
With --control each thief makes up one."""

import re
import shutil

from rigs.offices import CONTROL, done, key, last, link, must, need, publish, run, start, stop, until

must("issuer init A --stamp-bits 4")
shutil.move(key("A", "root"), "root.key")
publish("A", "revocations", "deny 1")
retired = 0
for theft, names in enumerate([1] * 5 if CONTROL else [51] * 5):
    thief, prefix = f"thief{theft}", f"made-up-{theft}x"
    must(f"issuer join {thief} --trust A/trust.json --key {key('A', 'release')}")
    for n in range(names):
        publish(thief, f"{prefix}{n}", "allow the thief", "--urgent")
    daemons = [start("issuer run A " + link(7001)), start(f"issuer run {thief} " + link(7003, 7001))]
    is_heard = until(lambda prefix=prefix, names=names: run("issuer status A").stdout.count(prefix) == names, 120)
    need(is_heard, "the issuer did not hear them all")
    [stop(daemon) for daemon in daemons]
    for name in set(re.findall(prefix + r"\d+", run("issuer revoke A --key root.key --overrule").stderr)):
        must(f"issuer retire A {name} --urgent")
        retired += 1
must("issuer rotate A --key root.key")
new = publish("A", "permits", "deny 17", "--urgent", how=run)
done(not new.returncode, f"the operator retired {retired} names; after one more rotation a new class exits {new.returncode}: {last(new)}")
