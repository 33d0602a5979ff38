"""Ten trucks of 0.2.0 idle at a gateway. It is killed, a revocation is published, and it restarts with a damaged table of rows.
Right: every truck has the revocation within 70 s, which allows for its next poll. With --control the table is sound."""

import time
from pathlib import Path

from rigs.offices import earlier, must, start
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, until

OLD, TRUCKS = earlier("DRIFTCAST_8E85C00"), [f"truck{number}" for number in range(10)]
LINKS = "udp://127.0.0.1:0?peer=127.0.0.1:7400", "udp://127.0.0.1:7402"
lacking = lambda bundle: [name for name in TRUCKS if not has(name, "rev", bundle)]
fleet(), publish("rev", b"allow all"), issuer("udp://127.0.0.1:7400")
gateway = device("gw", *LINKS)
for name in TRUCKS:
    must(f"device init {name} --trust trust.json", OLD)
    start(f"device run {name} --trust trust.json --link udp://127.0.0.1:0?peer=127.0.0.1:7402", OLD)
    time.sleep(4)
need(until(lambda: not lacking(b"allow all") and list(Path("gw").glob("guests/*")), 60), "no first delivery, or no table")
time.sleep(30)
gateway.kill(), gateway.wait()
for table in [] if CONTROL else Path("gw").glob("guests/*"):
    table.write_bytes(bytes(byte ^ (place % 16 == 15) for place, byte in enumerate(table.read_bytes())))
publish("rev", b"DENY", "--urgent"), device("gw", *LINKS)
need(until(lambda: has("gw", "rev", b"DENY"), 60), "the gateway has no revocation")
began = time.time()
done(until(lambda: not lacking(b"DENY"), 70), f"after {time.time() - began:.0f} s, these lack the revocation: {lacking(b'DENY')}")
