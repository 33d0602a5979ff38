"""Servers and caches answer in other ways that RFC 9110 allows: with a wider or a shorter range, with 203, with gzip, and so on.

A truck takes each range for the one that it asked for, and refuses the rest. It is right for a truck at each such server to
get a revocation of 200 kB. `--control` has all servers answer plainly.
"""

import gzip
import os

from rigs.certificates import problems
from rigs.web import web
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, read, until


def part(request, body, first, end, **headers):
    end = min(end, len(body))
    return request.answer(206, body[first:end], Content_Range=f"bytes {first}-{end - 1}/{len(body)}", **headers)


def multipart(request, body, first, end):
    start = f"--x\r\nContent-Range: bytes {first}-{end - 1}/{len(body)}\r\n\r\n".encode()
    return request.answer(206, start + body[first:end] + b"\r\n--x--\r\n", Content_Type="multipart/byteranges; boundary=x")


def until_closed(request, body):
    request.wfile.write(b"HTTP/1.1 103 Early Hints\r\n\r\nHTTP/1.0 200 OK\r\nServer : old\r\nNote: folded\r\n here\r\n\r\n" + body)
    request.close_connection = True
    return True


zipped = lambda request, body: request.answer(200, gzip.compress(body), Content_Encoding="gzip")
RANGES = {
    "aligned": lambda request, body, first, end: part(request, body, first - first % 16_384, end + -end % 16_384),
    "from-the-start": lambda request, body, first, end: part(request, body, 0, end),
    "to-the-end": lambda request, body, first, end: part(request, body, first, len(body)),
    "shorter": lambda request, body, first, end: part(request, body, first, min(end, first + 20_000)),
    "multipart": multipart,
    "stored-zipped": lambda request, body, first, end: part(request, gzip.compress(body), first, end, Content_Encoding="gzip"),
}
WHOLES = {
    "transformed": lambda request, body: request.answer(203, body),
    "stored-zipped": zipped,
    "always-zipped": zipped,
    "old": until_closed,
    "moved": lambda request, body: request.answer(308, Location=request.path.replace("/moved/", "/mirror/")),
}


def rule(request):
    manner, _, path = request.path[1:].partition("?")[0].partition("/")
    body, asked = read(f"mirror/{path}"), request.headers.get("Range")
    if body is None or CONTROL or manner == "mirror":
        request.path = f"/mirror/{path}"
        return False
    if asked and manner in RANGES:
        first, last = map(int, asked[6:].split("-"))
        return RANGES[manner](request, body, first, last + 1)
    return WHOLES[manner](request, body) if manner in WHOLES else request.answer(200, body)


revocation = os.urandom(200_000)
fleet(), publish("list", revocation, "--urgent"), issuer(more="--mirror mirror")
need(until(lambda: read("mirror/head"), 30), "no mirror was written")
web().rule = rule
for manner in RANGES | WHOLES:
    device(manner, f"http://127.0.0.1:8080/{manner}?poll=5s")
lacking = lambda: [manner for manner in RANGES | WHOLES if not has(manner, "list", revocation)]
until(lambda: not lacking(), 90)
done(not lacking(), f"the trucks without the revocation say { ({manner: problems(manner) for manner in lacking()}) }")
