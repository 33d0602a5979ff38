"""A gateway's operator adds a link that binds a name, and sends SIGHUP. The name server does not answer. Small revocations follow.
Right: the gateway passes each on within 20 s, whether or not it takes the change. With --control the link binds an address."""

import signal
import socket
import time

from rigs.disks import CONTROL, active, done, fleet, issuer, must, need, private_mounts, publish, sh, start, until
from rigs.reloads import expect, verdicts


def configure(*more):
    open("gw.toml", "w").write(f"link = {['udp://127.0.0.1:7402', 'udp://127.0.0.1:0?peer=127.0.0.1:7400', *more]}\n")


private_mounts()
for name, text in {"resolv.conf": "nameserver 127.0.0.1\noptions timeout:30 attempts:1\n", "nsswitch.conf": "hosts: dns\n"}.items():
    open(name, "w").write(text)
    sh(f"mount --bind {name} /etc/{name}")
silent = socket.socket(type=socket.SOCK_DGRAM)
silent.bind(("127.0.0.1", 53))
fleet(), publish("rev", "deny 1"), issuer(), configure()
must("device init gw --trust trust.json"), must("device init truck --trust trust.json")
gateway = start("device run gw --trust trust.json --config gw.toml")
start("device run truck --trust trust.json --link udp://127.0.0.1:0?peer=127.0.0.1:7402&nat=6s")
need(until(lambda: active("truck", "rev") == b"deny 1", 60), "no first delivery")
configure(f"udp://{'127.0.0.1' if CONTROL else 'gateway.test'}:7405")
gateway.send_signal(signal.SIGHUP)
for number in range(2, 70):
    time.sleep(2)
    publish("rev", revocation := b"deny %d" % number, "--urgent")
    expect(until(lambda: active("truck", "rev") == revocation, 20), f"revocation {number} did not reach the truck in 20 s")
    if verdicts():
        done(True, f"every revocation came. {verdicts()[0]}")
need(False, "the reload did not end")
