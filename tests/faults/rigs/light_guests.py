"""Thousands of guests of the gateway at port 7402, which acknowledge its pushes."""

import multiprocessing
import socket
import struct
import time

from rigs.gateways import WORD, Nat, echo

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
