#!/usr/bin/env python3
"""Measures what an idle truck costs, and how soon it finds a gateway that works (root, iproute2, nftables).

Each case has an issuer with 8 classes, two gateways, a name server, and a truck behind a Linux NAT that counts the IP bytes
both ways. All are real processes, in namespaces that end with the case. The cases run side by side, for about 40 minutes.
A gateway dies just after a poll, or is cut off just after a heartbeat, which are the worst moments. The benchmark fails if a
case misses its target.
"""

import argparse
import json
import math
import os
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

UNSHARE = ["unshare", "--mount", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
NAME_SERVER, GATEWAYS = "198.51.100.53", ["198.51.100.11", "198.51.100.12"]
CLASSES = ["revocations", *(f"zone{number}" for number in range(7))]
MONTH_S, LONGEST_WAIT_S = 30 * 86_400, 660
IPV4_RECORD = 1


class Case(NamedTuple):
    # What happens to the gateway in use. An idle case has nothing.
    trouble: str | None
    options: str
    nat_s: int
    # In MB a month for an idle case, and otherwise in seconds.
    target: float | None


CASES = {
    "idle": Case(None, "", 60, None),
    "idle-confirm": Case(None, "&confirm=15m", 60, 5),
    "idle-long-nat": Case(None, "&confirm=15m&nat=10m", 600, 1.5),
    "gateway-dies": Case("dies", "", 60, 55),
    "name-moves": Case("moves", "", 60, 70),
    "issuer-lost": Case("is cut off", "", 60, 300),
    "issuer-lost-confirm": Case("is cut off", "&confirm=15m", 60, 300),
}


def sh(script: str, inside: list[str] | None = None) -> str:
    return subprocess.run([*(inside or []), "sh", "-ec", script], check=True, stdout=subprocess.PIPE, text=True).stdout


def wait(is_so: Callable[[], bool], limit_s: float) -> float:
    """Returns the seconds that it took, or infinity."""
    began = time.monotonic()
    while not is_so():
        if time.monotonic() - began > limit_s:
            return math.inf
        time.sleep(0.05)
    return time.monotonic() - began


def new_host() -> int:
    pid = subprocess.Popen(["unshare", "--net", "sleep", "infinity"]).pid
    wait(lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net"), 10)
    return pid


def enter(host: int) -> list[str]:
    return ["nsenter", "--target", str(host), "--net"]


def build_carrier(nat_s: int) -> tuple[int, int]:
    """Returns the NAT's host and the truck's. This process's own network is the internet."""
    nat, cab = new_host(), new_host()
    sh(f"ip link set lo up; ip link add net0 type veth peer name wan0 netns {nat}; ip link set net0 up")
    sh("".join(f"ip address add {address}/24 dev net0;" for address in [NAME_SERVER, *GATEWAYS]))
    script = f"""
        ip link add lan0 type veth peer name wwan0 netns {cab}; ip link set lan0 up; ip link set wan0 up
        ip address add 10.0.0.1/24 dev lan0; ip address add 198.51.100.1/24 dev wan0
        nft 'add table ip carrier; add counter ip carrier bill'
        nft 'add chain ip carrier out {{ type nat hook postrouting priority 100; }}; add rule ip carrier out oif wan0 masquerade'
        nft 'add chain ip carrier across {{ type filter hook forward priority 0; }}; add rule ip carrier across counter name bill'
        sysctl -q net.ipv4.ip_forward=1 net.netfilter.nf_conntrack_udp_timeout=30 net.netfilter.nf_conntrack_udp_timeout_stream={nat_s}
    """
    sh(script, enter(nat))
    sh("ip address add 10.0.0.2/24 dev wwan0; ip link set wwan0 up; ip route add default via 10.0.0.1", enter(cab))
    return nat, cab


def serve_names(addresses: list[str]) -> None:
    """Answers every question for IPv4 addresses with what the list then holds."""
    for file, text in ("resolv.conf", f"nameserver {NAME_SERVER}\n"), ("nsswitch.conf", "hosts: dns\n"):
        Path(file).write_text(text)
        sh(f"mount --bind {file} /etc/{file}")
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind((NAME_SERVER, 53))

    def serve() -> None:
        while True:
            query, asker = server.recvfrom(512)
            question = query[12 : query.index(0, 12) + 5]
            found = addresses if question[-3] == IPV4_RECORD else []
            records = [b"\xc0\x0c" + question[-4:] + struct.pack(">IH", 60, 4) + socket.inet_aton(it) for it in found]
            server.sendto(query[:2] + struct.pack(">5H", 0x8180, 1, len(records), 0, 0) + question + b"".join(records), asker)

    threading.Thread(target=serve, daemon=True).start()


def measure(case: Case, args: argparse.Namespace) -> dict[str, float]:
    """Runs in the case's own namespaces and directory."""
    nat, cab = build_carrier(case.nat_s)
    addresses = GATEWAYS[:1] if case.trouble == "moves" or args.one_address else GATEWAYS[:]
    serve_names(addresses)
    fleet_program = args.gateways or args.program

    def start(program: str, name: str, links: list[str], inside: list[str]) -> subprocess.Popen[bytes]:
        sh(f"{program} device init {name} --trust issuer/trust.json 2>&1")
        words = [*inside, program, "device", "run", name, "--trust", "issuer/trust.json", *(f"--link={it}" for it in links)]
        return subprocess.Popen(words, stderr=subprocess.DEVNULL)

    def publish(name: str, bundle: str, flags: str = "") -> Callable[[], bool]:
        Path("bundle").write_text(bundle)
        sh(f"{fleet_program} issuer publish issuer {name} bundle {flags} 2>&1")
        active = Path("truck/active", name)
        return lambda: active.exists() and active.read_text() == bundle

    def billed_bytes() -> int:
        return int(json.loads(sh("nft --json list counter ip carrier bill", enter(nat)))["nftables"][1]["counter"]["bytes"])

    def sends() -> Callable[[], bool]:
        sent = sent_datagrams()
        return lambda: sent_datagrams() != sent

    def sent_datagrams() -> str:
        return [line for line in Path(f"/proc/{cab}/net/snmp").read_text().splitlines() if line.startswith("Udp:")][1].split()[4]

    def status(place: int) -> Any:
        return json.loads(sh(f"{fleet_program} device status gateway{place} --json"))

    sh(f"{fleet_program} issuer init issuer --stamp-bits 8 2>&1")
    firsts = [publish(name, "allow 17") for name in CLASSES]
    subprocess.Popen([fleet_program, "issuer", "run", "issuer", "--link=udp://127.0.0.1:7400"], stderr=subprocess.DEVNULL)
    links = [[f"udp://{address}:7402", f"udp://127.0.0.1:741{place}?peer=127.0.0.1:7400"] for place, address in enumerate(GATEWAYS)]
    gateways = [start(fleet_program, f"gateway{place}", own, []) for place, own in enumerate(links)]
    time.sleep(3)
    options = "" if args.no_options else case.options
    start(args.program, "truck", [f"udp://0.0.0.0:0?peer=gateway.example.net:7402{options}"], enter(cab))
    assert wait(lambda: all(has() for has in firsts), 60) < 60, "the truck was not served"
    time.sleep(10)
    wait(sends(), 60)
    time.sleep(0.5)
    sh(f"nft add rule ip carrier across numgen random mod 100 '<' {args.loss_percent} drop", enter(nat))
    figures, before, used = {}, billed_bytes(), max((0, 1), key=lambda place: status(place)["transports"][0]["peers"])
    if case.trouble is None:
        time.sleep(args.idle_s)
        figures["mb_a_month"] = (billed_bytes() - before) * MONTH_S / args.idle_s / 1e6
        # The revocation must come through a NAT that has long seen nothing.
        wait(lambda: wait(sends(), 0.6 * case.nat_s) == math.inf, case.nat_s)
    elif case.trouble == "is cut off":
        wait(lambda: status(used)["heartbeat_age_s"] < 2, 70)
        sh("nft 'add table ip cut; add chain ip cut in { type filter hook input priority 0; }'")
        sh(f"nft 'add rule ip cut in udp dport 741{used} drop; add rule ip cut in udp sport 741{used} drop'")
    else:
        gateways[used].kill()
        addresses[:] = GATEWAYS[1:] if case.trouble == "moves" else GATEWAYS
    began, before = time.monotonic(), billed_bytes()
    has = publish(CLASSES[0], "deny 17", "--urgent")
    figures["revocation_s"] = time.monotonic() - began + wait(has, LONGEST_WAIT_S)
    time.sleep(3)
    return figures | {"revocation_bytes": billed_bytes() - before}


def run(name: str) -> bool:
    """Returns whether the case meets its target."""
    with tempfile.TemporaryDirectory(prefix="driftcast-") as folder:
        words = [*UNSHARE, sys.executable, __file__, *sys.argv[1:], "--inside", name, folder]
        figures = json.loads(subprocess.run(words, check=True, stdout=subprocess.PIPE).stdout)
    case, line = CASES[name], f"a revocation took {figures['revocation_s']:.1f} s and {figures['revocation_bytes']} bytes"
    if case.trouble is None:
        line = f"{figures['mb_a_month']:.2f} MB a month, and then {line}"
    # A bill counts only if the NAT was still open.
    is_open = case.trouble is not None or figures["revocation_s"] < 5
    is_met = is_open and (case.target is None or figures.get("mb_a_month", figures["revocation_s"]) <= case.target)
    print(f"{name}: {line}{'' if is_met else f', which misses the target of {case.target}'}", flush=True)
    return is_met


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=os.path.abspath)
    parser.add_argument("cases", nargs="*", help=f"of {', '.join(CASES)}; all by default")
    parser.add_argument("--gateways", type=os.path.abspath, help="another program for the issuer and the gateways")
    parser.add_argument("--no-options", action="store_true", help="for a program that lacks nat= and confirm=")
    parser.add_argument("--one-address", action="store_true", help="for idle cases: the name has one gateway, not two")
    parser.add_argument("--idle-s", type=int, default=1_800, help="a multiple of the 900 s between confirmations")
    parser.add_argument("--loss-percent", type=int, default=0, help="in each direction; what is lost is still billed")
    parser.add_argument("--inside", nargs=2, help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.inside:
        os.chdir(args.inside[1])
        print(json.dumps(measure(CASES[args.inside[0]], args)))
        return
    if unknown := set(args.cases) - set(CASES):
        parser.error(f"no case is called {', '.join(sorted(unknown))}")
    with ThreadPoolExecutor(len(CASES)) as pool:
        sys.exit(0 if all(list(pool.map(run, args.cases or CASES))) else 1)


if __name__ == "__main__":
    main()
