"""Another program listens on [::]:PORT for IPv6 only, as nginx and sshd do. Right: `device check` agrees with `run` about --api PORT,
which is on 127.0.0.1. The control has no other program.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import socket

from rigs.services import CONTROL, done, get, must, need, port, run, start, until

must("issuer init iss --stamp-bits 8")
must("device init t --trust iss/trust.json")
api = port()
other = None if CONTROL else socket.create_server(("::", api), family=socket.AF_INET6)
flags = f"t --trust iss/trust.json --api {api}"
start("device run " + flags)
need(until(lambda: get(api, "/status")[0] == 200, 20), "run does not serve")
r = run("device check " + flags)
done(r.ok, f"the daemon serves on that port, and check says: {r.last or 'fine'}")
