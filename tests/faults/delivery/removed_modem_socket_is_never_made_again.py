"""Right: a `unix://` link waits for its socket's directory, and a modem that appears is picked up. The directory belongs to the
modem's adapter, and is removed and made again when that restarts, as systemd does with a RuntimeDirectory. The adapter must be able to
connect again. In the control the adapter restarts and the directory stays.
Usage: removed_modem_socket_is_never_made_again.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import shutil
import socket
import time

from rigs.wires import CONTROL, device, done, fleet, need, status, until

WAIT_S = int(os.environ.get("WAIT", "30"))
adapters = []


def connects():
    adapter = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    if adapter.connect_ex("modem/link.sock"):
        return bool(adapters)
    adapter.send(b"up kind=wire&mtu=340&rate=4kbit")
    adapter.send(b"credit 100")
    adapters.append(adapter)
    return True


fleet()
device("truck", f"unix://{os.path.abspath('modem/link.sock')}")
os.mkdir("modem")
need(until(connects, 15), "the link did not pick up the directory at first")
need(until(lambda: status("truck")["transports"][0]["up"], 10), "the link did not come up")
while adapters:
    adapters.pop().close()
if not CONTROL:
    shutil.rmtree("modem")
time.sleep(2)
os.makedirs("modem", exist_ok=True)
is_back = until(connects, WAIT_S)
done(is_back, f"the adapter {'connected again' if is_back else f'found no socket for {WAIT_S} s'}; status: {status('truck')['transports'][0]['problem']}")
