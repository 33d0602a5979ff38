"""Right: `rollback` publishes any of a class's last 16 versions again. Two machines share a bucket and a gateway. A loses its way to
the bucket, B publishes three versions, and A's daemon hears them. A then revokes with `--without-store`, as in runbook 9. Once the
bucket is back and the conflict is settled, the log has every version. B's three must outlast the next publication.
With `--control` A's bucket is back before it revokes."""

import time

from rigs.bucket import CONTROL, Door, active, device, done, init, join, last, link, log_of, must, need, publish, rules, run, start, until


def spread(at, line, flags=""):
    version = publish(at, rules(line), flags)["version"]
    need(until(lambda: active("gateway") == rules(line), 60), "a release did not reach the gateway")
    return version


a, b = init(), join("B")
device("gateway", 7000), start(f"issuer run A {link(7001, 7000)}"), start(f"issuer run B {link(7002, 7000)}")
versions = [spread("B", f"deny truck {n}") for n in range(2)]
time.sleep(3), a.cut()
versions += [spread("B", f"deny truck {n}") for n in range(2, 5)]
need(until(lambda: str(versions[-1]) in run("issuer status A --without-store").stdout, 60), "A did not hear B's releases")
if CONTROL:
    a.heal(), run("issuer status A")
revocation = spread("A", "deny everyone", "--urgent" + " --without-store" * (not CONTROL))
a.heal()
if not CONTROL:
    need("conflict in rev" in run("issuer status A").stderr, "the revocation is not in conflict with B's versions")
    must(f"issuer settle A rev {revocation} --over {versions[-1]}")
need(until(lambda: not any(run(f"issuer status {m}").returncode for m in "AB"), 90), "status fails: " + last(run("issuer status A")))
need({*versions, revocation} <= {line["version"] for line in log_of("B")}, "the log lacks a version")
spread("B", "deny everyone\ndeny truck 9")

back = lambda version, flags="": run(f"issuer rollback B rev {version} --urgent --undo {revocation} {flags}")
gone = [n + 1 for n, version in enumerate(versions) if back(version, "--dry-run").returncode]
real, bundles = back(versions[-1]), sum(key.endswith(".bundle") for key in Door.objects)
done(not gone and real.returncode == 0, f"of 5 versions, rollback refuses numbers {gone}; the bucket has {bundles} bundles. {last(real)}")
