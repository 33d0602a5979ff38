"""A truck with `budget=20MB` reads a mirror. Its daemon is killed 100 times, and a small revocation is then published.
Right: the truck, which has carried almost nothing, has it within ten minutes. With --control the daemon is stopped cleanly."""

from rigs.mirrors import LINK
from rigs.web import web
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, status, until

METERED = f"{LINK}?budget=20MB&poll=5s"
fleet(), publish("rev", b"allow all"), issuer(more="--mirror mirror")
server = web()
for _ in range(100):
    truck = device("truck", METERED)
    need(until(lambda: has("truck", "rev", b"allow all") and status("truck")["daemon"] == "running", 120), "no start")
    truck.terminate() if CONTROL else truck.kill()
    truck.wait()
server.asked.clear()
publish("rev", b"DENY", "--urgent")
device("truck", METERED)
has_come = until(lambda: has("truck", "rev", b"DENY"), 600)
done(has_come, f"after {len(server.asked)} requests, the truck {'has' if has_come else 'lacks'} the revocation")
