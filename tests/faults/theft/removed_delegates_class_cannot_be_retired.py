"""Right: after `revoke --overrule --remove DELEGATE`, the operator can end the classes that the command names, and is not sent to the dropped delegate.
The stolen delegated key has given a gateway a bundle by parcel, so the issuer has not heard it. With --control the key is not removed.
Usage: removed_delegates_class_cannot_be_retired.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

from rigs.offices import CONTROL, done, last, must, publish, run

must("issuer init A --stamp-bits 8")
delegate = must("issuer keygen maps.key").stdout.strip()
must(f"issuer rotate A --delegate {delegate}=maps"), must("issuer join T --trust A/trust.json --key maps.key")
publish("T", "maps", "the thief's", "--urgent"), must("issuer export T loot")
must("device init gateway --trust A/trust.json"), must("device import gateway loot")
revoke = run("issuer revoke A --overrule" + f" --remove {delegate}" * (not CONTROL))
retire = run("issuer retire A maps --urgent")
done(not retire.returncode, f"retire exits {retire.returncode} ({last(retire)[:60]}) after: {last(revoke)}")
