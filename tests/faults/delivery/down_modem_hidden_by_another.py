"""Right: `down` shows in status, with its reason. Two programs share one `unix://` socket, as the manual allows: a satellite modem and a
radio. The modem says `down`. In the control the radio is not connected.
Usage: down_modem_hidden_by_another.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import socket

from rigs.wires import CONTROL, device, done, fleet, need, run, status, until


def program(kind):
    connection = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    connection.connect("modem.sock")
    connection.send(f"up kind={kind}&mtu=340&rate=4kbit".encode())
    connection.send(b"credit 100")
    return connection


fleet()
device("truck", "unix://modem.sock")
programs = [program(kind) for kind in (["wire"] if CONTROL else ["wire", "shared"])]
need(until(lambda: status("truck")["transports"][0]["peers"] == len(programs), 10), "the programs did not come up")
programs[0].send(b"down the antenna is broken")
is_shown = until(lambda: "antenna is broken" in run("device status truck") + run("device status truck --json"), 8)
link = status("truck")["transports"][0]
done(is_shown, f"link up: {link['up']}, problem: {link['problem']}")
