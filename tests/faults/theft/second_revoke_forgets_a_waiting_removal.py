"""A delegate's key is stolen, and `revoke --remove KEY` waits for the root holders. The operator then runs a plain `revoke`, as
runbook 4 says for the issuer's own key, and as the refusal of `rotate` advises.

It must keep the removal, refuse, or say that it drops it. Instead it overwrites `next-root` without a word. Once that is signed,
the stolen key is still listed, and trucks take the thief's bundle. `--control` leaves out the second command.
"""

from rigs.offices import CONTROL, active, done, must, need, publish, run

a, b, stolen = (must(f"issuer keygen {name}.key").stdout.strip() for name in ("a", "b", "maps"))
must(f"issuer init iss --stamp-bits 8 --root-key {a} --root-key {b} --threshold 2")
must("issuer sign iss/next-root --key a.key --key b.key"), must("issuer accept iss iss/next-root")
must(f"issuer rotate iss --key a.key --key b.key --delegate {stolen}=maps")
must("device init truck --trust iss/trust.json")

first = run(f"issuer revoke iss --remove {stolen}")
need("nothing is revoked" in first.stderr, "the revocation does not wait for signatures")
second = first if CONTROL else run("issuer revoke iss")
is_silent = (second.stdout, second.stderr) == (first.stdout, first.stderr)
must("issuer sign iss/next-root --key a.key --key b.key"), run("issuer accept iss iss/next-root")
publish("iss", "maps", "deny 17", "--urgent")
must("issuer status iss"), must("issuer export iss parcel"), must("device import truck parcel")

run("issuer join thief --trust iss/trust.json --key maps.key")
publish("thief", "maps", "allow all", "--urgent", how=run), run("issuer export thief forged"), run("device import truck forged")
got = active("truck", "maps")
done(not is_silent or got == "deny 17", f"nothing tells of a dropped removal: {is_silent}; the truck runs {got!r}")
