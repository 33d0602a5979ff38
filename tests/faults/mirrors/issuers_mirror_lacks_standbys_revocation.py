"""Issuer machine A writes the mirror, and has a wire to its standby B. The bucket is out, so a revocation is published on B
`--without-store`, as the runbook says. A passes it on by UDP. Right: it also reaches the trucks that read A's mirror.
With --control the bucket works.
Usage: issuers_mirror_lacks_standbys_revocation.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os

from rigs.bucket import CONTROL, active, done, init, join, link, must, need, publish, run, start, until, write
from rigs.mirrors import LINK
from rigs.web import web

doors = [init("A"), join("B")]
publish("A", "allow all")
start(f"issuer run A --mirror mirror {link(7001)}")
start(f"issuer run B {link(7002, 7001)}")
web()
for name, way in {"wired": link(7003, 7001), "reader": f"--link={LINK}?poll=1s"}.items():
    must(f"device init {name} --trust trust.json")
    start(f"device run {name} --trust trust.json {way}")
need(until(lambda: active("wired") == active("reader") == b"allow all", 60), "no first delivery")
run("issuer status B")
for door in [] if CONTROL else doors:
    door.cut()
published = must(f"issuer publish B rev {write('DENY')} --urgent {'' if CONTROL else '--without-store'}")
need(until(lambda: active("wired") == b"DENY", 60), "A did not pass the revocation on by UDP")
has_come = until(lambda: active("reader") == b"DENY", int(os.environ.get("WAIT", 60)))
exits = [published.returncode, run("device status reader --max-age 1h").returncode]
done(has_come, f"the mirror's truck runs {active('reader')}; publish and its status exit with {exits}")
