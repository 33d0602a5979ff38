"""Right: a delegate whose revocation is replaced by a signer that never heard of it is shown a conflict.
The issuer and a delegate D share a bucket. A second delegate E revokes, and carries that to a truck. D publishes an urgent release, and the issuer
another, which replaces the revocation on the truck. E's daemon then hears it. With --control the issuer makes both.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""


from rigs.bucket import CONTROL, Door, active, device, done, init, link, must, need, publish, rules, run, start, stop, until

init()
d, e = (must(f"issuer keygen {name}.key").stdout.strip() for name in "de")
must(f"issuer rotate A --delegate {d}=rev --delegate {e}=rev")
Door("D")
must("issuer join D --state s3://fleet/i --trust A/trust.json --key d.key"), must("issuer join E --trust A/trust.json --key e.key")
publish("E", rules("first"), "--urgent")
must("device init truck --trust trust.json"), must("issuer export E parcel"), must("device import truck parcel")
truck = device("truck", 7001)
office = start(f"issuer run A {link(7000, 7001)}")
need(until(lambda: "rev version" in run("issuer status A").stdout, 30), "the issuer hears nothing")
publish("A", rules("second"), "--urgent")
need(until(lambda: active("truck") == rules("second"), 30), "the truck is behind")
stop(office)
publish("E", rules("revocation"), "--urgent")
must("issuer export E parcel"), must("device import truck parcel")
publish("A" if CONTROL else "D", rules("second", "third"), "--urgent")
version = publish("A", rules("second", "third", "other urgent"), "--urgent")["version"]
must("issuer export A parcel"), must("device import truck parcel")
start(f"issuer run E {link(7002, 7001)}")
need(until(lambda: str(version) in run("issuer status E").stdout, 30), "E hears nothing")
is_told = until(lambda: "conflict" in run("issuer status E").stderr, 70)
done(is_told, f"the truck has {active('truck').splitlines()[-1]}, and E names {'a' if is_told else 'no'} conflict; the issuer's status exits {run('issuer status A').returncode}")
