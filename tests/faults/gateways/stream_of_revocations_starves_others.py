"""A gateway has 5,000 guests and 2 Mbit/s, so a push to all takes six seconds, as with 250,000 on 100 Mbit/s. A small revocation comes each second.
Right: within ten minutes a truck gets a revocation of 200 kB of another class. With --control the stream stops after that one."""

import multiprocessing
import os
import socket
import struct
import threading
import time

from rigs.gateways import WORD, Nat, echo, guests
from rigs.offices import must
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, until

GUESTS, IP_PKTINFO, digest = 5_000, 8, multiprocessing.RawArray("B", 3)


class Witness(Nat):
    """The crowd copies this real truck's digest."""

    def pass_up(self, data):
        if data[0] in (0xF6, 0xF7) and data[-16] == 0xF6:
            digest[:] = data[-7:-4]
        elif data[0] == 0xF2 and data[5]:
            digest[:] = data[6:9]
        super().pass_up(data)


def be_crowd():
    own, hosts = socket.socket(type=socket.SOCK_DGRAM), [struct.pack(">I", 0x7F100000 + n) for n in range(GUESTS)]
    own.setsockopt(socket.IPPROTO_IP, IP_PKTINFO, 1), own.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 24), own.bind(("", 9000)), own.settimeout(0.002)
    send = lambda host, data: own.sendmsg([data], [(socket.IPPROTO_IP, IP_PKTINFO, struct.pack("i4s4x", 0, host))], 0, ("127.0.0.1", 7402))
    keepalive, sent, due = lambda host: send(host, b"\xf2" + WORD + b"\x0d" + bytes(digest)), 0, time.time()
    while True:
        while due < time.time():
            keepalive(hosts[sent % GUESTS])
            sent, due = sent + 1, due + (10 if sent < 2 * GUESTS else 50) / GUESTS
        try:
            data, [(_, _, to)], *_ = own.recvmsg(2_000, 64)
        except TimeoutError:
            continue
        if data[0] == 0xF0:
            send(to[8:], echo(data)), keepalive(to[8:])
        elif data[0] == 0xF5 and (data[9] >> 4) + 1 == data[9] & 15:
            send(to[8:], b"\xf6" + data[1:9] + bytes(digest) + WORD)


def stream():
    while is_streaming:
        revs.append(revs[-1] + os.urandom(40))
        open("next", "wb").write(revs[-1]), must("issuer publish iss rev next --urgent"), time.sleep(1)


revs, large, is_streaming = [os.urandom(2_000)], os.urandom(200_000), True
fleet("--oldest-program 0.2"), publish("rev", revs[0]), publish("crl", b"none"), issuer("udp://127.0.0.1:7400")
device("gw", "udp://127.0.0.1:7402?rate=2Mbit", "udp://127.0.0.1:0?peer=127.0.0.1:7400")
Witness(7409, 7402), device("truck", "udp://127.0.0.1:0?peer=127.0.0.1:7409")
need(until(lambda: has("truck", "rev", revs[0]), 90), "the first release did not arrive")
time.sleep(6), multiprocessing.Process(target=be_crowd, daemon=True).start()
need(until(lambda: guests("gw") > GUESTS * 0.95, 120), "the crowd was not let in")
threading.Thread(target=stream, daemon=True).start()
need(until(lambda: len(revs) > 30, 300), "the stream did not begin")
publish("crl", large, "--urgent")
is_streaming, began = not CONTROL, time.time()
done(until(lambda: has("truck", "crl", large), 600), f"after {time.time() - began:.0f} s")
