"""A proposal is approved, and the office then decides not to submit it. Someone who has the file, and no key, writes it out as a parcel.
Right: trucks keep the published bundle, since the issuer never released the other. With --control no parcel is imported.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import itertools
import subprocess

from rigs.proposals import Proposal, Reader, approved, listed, panels_fleet, sha, sized
from rigs.wires import BIN, CONTROL, device, done, has, issuer, need, read, run, until

code = lambda line: subprocess.run([BIN, *line.split()], capture_output=True).returncode
panels_fleet("--mtu 1200")
run("issuer submit iss " + approved("first", b"deny 17"))
issuer("udp://127.0.0.1:7000"), device("gateway", "udp://127.0.0.1:7001?peer=127.0.0.1:7000")
for name in ("truck", "other"):
    device(name, "udp://127.0.0.1:0?peer=127.0.0.1:7001")
    need(until(lambda name=name: has(name, "rev", b"deny 17"), 60), "no delivery")
proposal = Proposal(approved("dropped", b"allow all"))
rest, payloads = Reader(proposal.payloads), []
while is_some := rest.read(1):
    if is_some[0]:
        payloads.append(sized(rest.sized()) + listed([sized(cap) for cap in rest.listed(rest.sized)]))
for signer, signature in itertools.product(range(0 if CONTROL else 2), proposal.signatures):
    head = bytes([2 * 16 + 2, signer]) + signature + proposal.body
    nonce = next(it for it in (n.to_bytes(4, "big") for n in itertools.count()) if sha(sha(head) + it)[0] == 0)
    parcel = b"driftcast parcel\n\x01" + listed([listed([sized(nonce + head)])]) + listed(payloads)
    open("parcel", "wb").write(parcel + sha(parcel))
    code("device import truck parcel")
is_right = not until(lambda: has("other", "rev", b"allow all"), 10) and has("truck", "rev", b"deny 17")
done(
    is_right,
    f"the trucks have {[read(f'{name}/active/rev') for name in ('truck', 'other')]}, --max-age exits with "
    f"{code('device status other --max-age 1h')}, and issuer status with {code('issuer status iss')}",
)
