"""A reload gives a gateway a link whose file of guests hangs when it is read, as on a stalled disk. A revocation follows.
Right: the gateway passes it on. A pipe stands in for the file. In the control there is none."""

import contextlib
import hashlib
import json
import os
import signal

from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, read, until

NEW = "udp://127.0.0.1:7405"


def configure(*links):
    with open("gw.toml", "w") as file:
        file.write(f"link = {json.dumps(['udp://127.0.0.1:7402', 'udp://127.0.0.1:0?peer=127.0.0.1:7400', *links])}\n")


def is_being_read():
    with contextlib.suppress(OSError):
        return writers.append(os.open(pipe, os.O_WRONLY | os.O_NONBLOCK)) or True


fleet(), publish("rev", b"deny 1\n"), issuer("udp://127.0.0.1:7400"), configure()
gateway = device("gw", more="--config gw.toml")
device("truck", "udp://127.0.0.1:0?peer=127.0.0.1:7402&nat=6s")
need(until(lambda: has("truck", "rev", b"deny 1\n"), 120), "the first release did not arrive")
pipe, writers = "gw/guests/" + hashlib.sha256(NEW.encode()).hexdigest()[:16], []
if not CONTROL:
    os.makedirs("gw/guests", exist_ok=True), os.mkfifo(pipe)
configure(NEW), gateway.send_signal(signal.SIGHUP)
has_reloaded = lambda: b"are reloaded" in read("gw.log")
need(until(lambda: writers or is_being_read() or has_reloaded(), 60), "there was no reload")
publish("rev", b"deny 2\n", "--urgent")
has_come = until(lambda: has("truck", "rev", b"deny 2\n"), 60)
need(CONTROL or writers or is_being_read(), "the file was not read")
done(has_come, f"the truck {'has' if has_come else 'lacks'} the revocation")
