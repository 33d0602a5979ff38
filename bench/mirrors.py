"""Measures delivery over HTTPS, with real daemons, nginx and OPA: bench/mirrors.py DRIFTCAST [ROW...]

Run it as root. It makes a network of its own, with 1,500-byte packets, and nftables counts their IP bytes by port.
"""

import argparse
import contextlib
import itertools
import json
import os
import random
import re
import select
import socket
import statistics
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from loopback import (
    CACHE,
    ORIGIN,
    PLAIN_CACHE,
    STATIC,
    Site,
    enter_own_network,
    run,
    wait_until,
)

OPA = 8181
MONTH_S = 30 * 86_400


def ip_bytes(port: int) -> int:
    return int(json.loads(run("nft", "-j", "list", "counter", "ip", "count", f"p{port}"))["nftables"][1]["counter"]["bytes"])


class Fleet(Site):
    """An issuer that serves a mirror and keeps one in a directory, with nginx in front of both."""

    def __init__(self, program: Path, stack: contextlib.ExitStack, classes: int) -> None:
        super().__init__(stack)
        self.program, self.edits = program, itertools.count()
        self.random = random.Random(1)
        # 4 MB once it is compressed, as a list of random ids is.
        self.ids = [self.random.randbytes(20).hex() for _ in range(180_000)]
        run(program, "issuer", "init", "issuer")
        for number in range(1, classes):
            Path("bundle").write_bytes(self.random.randbytes(500))
            run(program, "issuer", "publish", "issuer", f"class-{number}", "bundle")
        self.edit()
        self.publish()
        self.start_nginx()
        self.start(program, "issuer", "run", "issuer", "--serve", f"127.0.0.1:{ORIGIN}", "--mirror", "fleet")
        time.sleep(5)

    def edit(self) -> None:
        """Adds ids of 400 random bytes, in one place."""
        place = self.random.randrange(len(self.ids))
        self.ids[place:place] = [self.random.randbytes(20).hex() for _ in range(20)]
        Path("data.json").write_text(json.dumps({"edit": next(self.edits), "revoked": self.ids}))

    def publish(self) -> None:
        run(self.program, "issuer", "publish", "issuer", "list", "data.json", "--urgent")

    def truck(self, port: int, options: str = "") -> subprocess.Popen[bytes]:
        trust, link = ("--trust", "issuer/trust.json"), f"https://127.0.0.1:{port}/fleet?ca=ca.pem{options}"
        run(self.program, "device", "init", "truck", *trust)
        truck = self.start(self.program, "device", "run", "truck", *trust, "--link", link)
        self.await_truck()
        time.sleep(3)
        return truck

    def await_truck(self) -> None:
        active, size = Path("truck/active/list"), Path("data.json").stat().st_size
        wait_until(lambda: active.exists() and active.stat().st_size == size)

    def counted_bytes(self) -> int:
        link = json.loads(run(self.program, "device", "status", "truck", "--json"))["transports"][0]
        return int(link["sent_bytes"] + link["received_bytes"])


def spread(values: list[float], unit: str) -> str:
    return f"median {statistics.median(values):,.0f} {unit}, from {min(values):,.0f} to {max(values):,.0f}"


def change(fleet: Fleet) -> None:
    fleet.truck(CACHE)
    costs: list[float] = []
    delays: list[float] = []
    commands: list[float] = []
    for _ in range(15):
        fleet.edit()
        before, began = ip_bytes(CACHE), time.monotonic()
        fleet.publish()
        commands.append(1000 * (time.monotonic() - began))
        fleet.await_truck()
        delays.append(1000 * (time.monotonic() - began))
        time.sleep(1.5 + fleet.random.random())
        costs.append(ip_bytes(CACHE) - before)
    print(f"  a 400-byte change: {spread(costs, 'IP bytes')}")
    print(f"  from the start of `publish` to active: {spread(delays, 'ms')}")
    print(f"  of which `publish` itself: {spread(commands, 'ms')}")


def small_change(fleet: Fleet) -> None:
    """In a small class `publish` takes little time, so this shows the rest."""
    fleet.truck(CACHE)
    delays: list[float] = []
    for _ in range(15):
        Path("bundle").write_bytes(fleet.random.randbytes(500))
        began = time.monotonic()
        run(fleet.program, "issuer", "publish", "issuer", "class-1", "bundle", "--urgent")
        wait_until(lambda: Path("truck/active/class-1").read_bytes() == Path("bundle").read_bytes())
        delays.append(1000 * (time.monotonic() - began))
        time.sleep(1.5 + fleet.random.random())
    print(f"  from the start of `publish` to active, for 500 bytes: {spread(delays, 'ms')}")


def opa(fleet: Fleet) -> None:
    def edit() -> str:
        return run("curl", "-s", "--retry", 9, "--retry-connrefused", f"127.0.0.1:{OPA}/v1/data/edit")

    def build() -> None:
        fleet.edit()
        run("tar", "-czf", "new.tar.gz", "data.json")
        Path("new.tar.gz").rename("bundle.tar.gz")

    build()
    service = {"url": f"https://127.0.0.1:{STATIC}", "tls": {"ca_cert": "ca.pem"}}
    bundle = {"resource": "bundle.tar.gz", "polling": {"min_delay_seconds": 1, "max_delay_seconds": 1}}
    Path("opa.json").write_text(json.dumps({"services": {"nginx": service}, "bundles": {"list": bundle}}))
    fleet.start("opa", "run", "--server", "--addr", f"127.0.0.1:{OPA}", "-c", "opa.json", "--skip-version-check")
    wait_until(lambda: "result" in edit())
    old = edit()
    build()
    before = ip_bytes(STATIC)
    wait_until(lambda: edit() != old)
    print(f"  the same change by OPA's own download: {ip_bytes(STATIC) - before:,} IP bytes")


def idle(fleet: Fleet, port: int, period_s: int, speed: int) -> None:
    """Runs an hour, `speed` times as fast. The bytes of a poll hardly depend on its length."""
    fleet.truck(port, f"&poll={60_000 // speed}ms&wait={600 // speed}s&confirm={900 // speed}s")
    time.sleep(period_s / speed / 2)
    before, counted, span_s = ip_bytes(port), fleet.counted_bytes(), 3_600 / speed
    polls = Path("asked").read_text().count("/head")
    time.sleep(span_s)
    polls = Path("asked").read_text().count("/head") - polls
    scale = MONTH_S / period_s / polls / 1e6
    print(
        f"  an idle month, from {polls} polls: {(ip_bytes(port) - before) * scale:.1f} MB;"
        f" status counts {(fleet.counted_bytes() - counted) * scale:.1f} MB"
    )


class Crowd:
    """Connections that make a truck's requests, without its checks."""

    def __init__(self, stack: contextlib.ExitStack, port: int, count: int) -> None:
        self.port = port
        self.sockets = [stack.enter_context(socket.create_connection(("127.0.0.1", port))) for _ in range(count)]

    def ask(self, path: str, byte_range: str = "-") -> None:
        header = "" if byte_range == "-" else f"range: {byte_range}\r\n"
        for one in self.sockets:
            one.sendall(f"GET {path} HTTP/1.1\r\nhost: mirror\r\n{header}\r\n".encode())

    def answers(self) -> Iterator[tuple[float, bytes]]:
        pending = {one.fileno(): b"" for one in self.sockets}
        with select.epoll() as poller:
            for number in pending:
                poller.register(number, select.EPOLLIN)
            while pending:
                ready = poller.poll(60)
                assert ready, f"{len(pending)} answers did not come"
                for number, _ in ready:
                    pending[number] += os.read(number, 1 << 16)
                    head, end, body = pending[number].partition(b"\r\n\r\n")
                    length = re.search(rb"(?i)content-length: (\d+)", head)
                    if end and length and len(body) == int(length[1]):
                        assert head.startswith(b"HTTP/1.1 20"), head
                        poller.unregister(number)
                        yield time.monotonic(), pending.pop(number)

    def tag(self) -> str:
        """The tag of the head that all have been sent."""
        (tag,) = {re.findall(rb'(?i)etag: "(\w+)"', answer)[0] for _, answer in self.answers()}
        return str(tag.decode())

    def hold(self, prefix: str) -> None:
        run("curl", "-fs", "-o", "head", f"127.0.0.1:{self.port}{prefix}/head")  # A cache may have an old one.
        self.ask(f"{prefix}/head")
        self.ask(f"{prefix}/head?after={self.tag()}&wait=600")
        time.sleep(2)


def long_polls(fleet: Fleet) -> None:
    crowd = Crowd(fleet.stack, ORIGIN, 15_000)
    delays: list[float] = []
    for _ in range(5):
        crowd.hold("")
        Path("bundle").write_bytes(fleet.random.randbytes(500))
        began = time.monotonic()
        publisher = fleet.start(fleet.program, "issuer", "publish", "issuer", "class-1", "bundle", "--urgent")
        times = [at for at, _ in crowd.answers()]
        delays.append(1000 * (times[len(times) * 99 // 100] - began))
        publisher.wait()
        time.sleep(2)
    print(f"  from the start of `publish` until 99% of 15,000 are answered: {spread(delays, 'ms')}")


def origin(fleet: Fleet, count: int) -> None:
    """One real truck shows what to ask for after each change, and a crowd asks for the same."""
    fleet.truck(CACHE)
    total = 0
    for _ in range(5):
        with contextlib.ExitStack() as stack:
            crowd = Crowd(stack, PLAIN_CACHE, count)
            crowd.hold("/fleet")
            fleet.edit()
            before, seen = ip_bytes(ORIGIN), Path("asked").stat().st_size
            fleet.publish()
            tag = crowd.tag()
            fleet.await_truck()
            for line in Path("asked").read_text()[seen:].splitlines():
                if "/head" not in line:
                    crowd.ask(*line.split())
                    list(crowd.answers())
            crowd.ask(f"/fleet/head?after={tag}&wait=600")
            time.sleep(2)
            total += ip_bytes(ORIGIN) - before
    print(f"  the origin's traffic for a change, with {count:,} trucks: {total // 5:,} IP bytes")


def main() -> None:
    rows: dict[str, tuple[int, list[Callable[[Fleet], None]]]] = {
        "change": (8, [change, opa]),
        "small-change": (8, [small_change]),
        "change-64": (64, [change]),
        "idle": (8, [lambda fleet: idle(fleet, CACHE, 600, arguments.speed)]),
        "idle-64": (64, [lambda fleet: idle(fleet, CACHE, 600, arguments.speed)]),
        "idle-static": (8, [lambda fleet: idle(fleet, STATIC, 60, arguments.speed)]),
        "long-polls": (8, [long_polls]),
        "origin-100": (8, [lambda fleet: origin(fleet, 100)]),
        "origin-10000": (8, [lambda fleet: origin(fleet, 10_000)]),
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=lambda text: Path(text).resolve())
    parser.add_argument("rows", nargs="*", help=f"any of {', '.join(rows)}")
    parser.add_argument("--speed", type=int, default=40, help="how much faster than real time an idle hour passes")
    arguments = parser.parse_args()
    enter_own_network()
    run("nft", "add table ip count; add chain ip count out { type filter hook output priority 0; }")
    for port in (ORIGIN, CACHE, STATIC):
        rules = "".join(f"; add rule ip count out tcp {end} {port} counter name p{port}" for end in ("sport", "dport"))
        run("nft", f"add counter ip count p{port}{rules}")
    for row in arguments.rows or rows:
        classes, steps = rows[row]
        print(f"{row}, with {classes} classes:", flush=True)
        with contextlib.ExitStack() as stack:
            fleet = Fleet(arguments.program, stack, classes)
            for step in steps:
                step(fleet)


if __name__ == "__main__":
    main()
