"""A NAT keeps an entry for 15 s, or for two minutes once the truck has used it again after 2 s. It restarts, and gives a truck with
`nat=2m` the same port at its next poll. A revocation follows 20 s later.
Right: the truck has it within 40 s. With --control the NAT gives it another port."""

import select
import time

from rigs.gateways import Nat
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, until

now = time.time


class ForgetfulNat(Nat):
    made_at = used_at = ends_at = 0

    def run(self):
        while True:
            for ready in select.select([self.inside, self.outside], [], [], 0.05)[0]:
                data, sender = ready.recvfrom(65536)
                if ready is self.inside:
                    self.truck, self.used_at, self.made_at = sender, now(), self.made_at if now() < self.ends_at else now()
                    self.ends_at = now() + (120 if now() > self.made_at + 2 else 15)
                    self.outside.sendto(data, self.gateway)
                elif now() < self.ends_at:
                    self.inside.sendto(data, self.truck)


fleet(), publish("rev", b"deny 1"), issuer("udp://127.0.0.1:7400")
device("gw", "udp://127.0.0.1:7402", "udp://127.0.0.1:0?peer=127.0.0.1:7400")
nat = ForgetfulNat(7403, 7402)
device("truck", "udp://127.0.0.1:0?peer=127.0.0.1:7403&nat=2m&confirm=1h")
need(until(lambda: has("truck", "rev", b"deny 1"), 60), "no first delivery")
need(until(lambda: now() > nat.used_at + 40, 120), "the truck does not idle")
nat.ends_at = 0
CONTROL and nat.rebind()
need(until(lambda: nat.ends_at, 120), "the truck does not poll")
time.sleep(20)
publish("rev", b"deny 2", "--urgent")
need(until(lambda: has("gw", "rev", b"deny 2"), 60), "the gateway lacks the revocation")
has_come = until(lambda: has("truck", "rev", b"deny 2"), 40)
done(has_come, f"within 40 s, the truck {'has' if has_come else 'lacks'} the revocation")
