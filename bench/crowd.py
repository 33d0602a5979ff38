#!/usr/bin/env python3
"""Checks the records of crowds of real nodes against the promises, or rehearses such a run on this machine.

The crowd is `cargo build --release --example crowd`. The rehearsal has two issuers, four gateways and two crowds, in two
sites, and needs root, iproute2 and nftables. It loses a gateway during a revocation, and then splits the sites. It runs in
namespaces that end with it.
"""

import argparse
import json
import math
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from cellular import UNSHARE, sh, wait

Line = dict[str, Any]
# How far the machines' clocks may differ.
SKEW_MS = 100
# The last part of each host's address. Site N is 127.N.0.0/16.
ISSUER, GATEWAYS, CROWD = 1, (2, 3), 4
SITES, CLASS = (1, 2), "revoked"


def lines_of(path: Path) -> list[Line]:
    """A machine that was lost may have left half a line."""
    return [json.loads(line) for line in path.read_text().splitlines(keepends=True) if line.endswith("\n")]


def broken_promises(published: list[Line], lines: list[Line]) -> set[str]:
    releases = {(it["class"], it["version"]): it for it in published}
    trucks, broken = sum(it["trucks"] for it in lines if it["event"] == "start"), set()
    for line in (it for it in lines if it["event"] in ("activated", "status")):
        release, name = releases.get((line["class"], line["version"])), f"{line['class']} {line['version']}"
        if release is None or release["sha256"] != line["sha256"]:
            broken.add(f"{name}: the active file is not what the issuer signed as that version")
        elif (line.get("issued_unix_ms") or 0) > release["issued_unix_ms"] + SKEW_MS:
            broken.add(f"{name}: a truck reported too low an age")
        if (line.get("before") or 0) >= line["version"]:
            broken.add(f"{name}: it became active after {line['before']}")
    for newest in dict(sorted(releases)).items():
        moves = (it for it in lines if it["event"] == "activated" and (it["class"], it["version"]) == newest)
        if 100 * sum(it["trucks"] for it in moves) < 99 * trucks:
            broken.add(f"{newest[0]} {newest[1]}: fewer than 99% have the latest version")
    if not any(it["event"] == "status" for it in lines):
        broken.add("no truck has reported a version")
    return broken


def wrong_answers(additions: list[Line], lines: list[Line]) -> set[str]:
    """Takes it that no id was removed."""
    sent_ms, listed, wrong = {(it["list"], it["id"]): it["sent_unix_ms"] for it in additions}, Counter[tuple[str, str]](), set()
    for line in (it for it in lines if it["event"] == "answered"):
        key = line["list"], line["id"]
        if not line["listed"]:
            wrong.add(f"{' '.join(key)}: a truck ceased to list it")
        elif line["unix_ms"] + SKEW_MS < sent_ms.get(key, math.inf):
            wrong.add(f"{' '.join(key)}: a truck listed it, and nobody had added it")
        listed[key] += line["trucks"] * line["listed"]
    trucks = sum(it["trucks"] for it in lines if it["event"] == "start")
    return wrong | {f"{' '.join(key)}: fewer than 99% list it" for key in sent_ms if 100 * listed[key] < 99 * trucks}


def spread(moves: Iterable[Line], trucks: int, since_ms: int) -> str:
    reached, times = 0, dict.fromkeys([50, 90, 99, 100], math.inf)
    for move in sorted(moves, key=lambda it: it["unix_ms"]):
        reached += move["trucks"]
        for percent in (it for it in times if 100 * reached >= it * trucks):
            times[percent] = min(times[percent], (move["unix_ms"] - since_ms) / 1e3)
    return f"{reached} of {trucks} trucks; " + ", ".join(f"{percent}% after {time_s:.1f} s" for percent, time_s in times.items())


def print_times(published: list[Line], additions: list[Line], lines: list[Line]) -> None:
    trucks = sum(it["trucks"] for it in lines if it["event"] == "start")
    moves, answers = ([it for it in lines if it["event"] == event] for event in ("activated", "answered"))
    for (name, version), release in sorted({(it["class"], it["version"]): it for it in published}.items()):
        own = (it for it in moves if it["class"] == name and (it["before"] or 0) < version <= it["version"])
        print(f"{name} {version} or later: {spread(own, trucks, release['issued_unix_ms'])}")
    for added in additions:
        own = (it for it in answers if it["id"] == added["id"] and it["list"] == added["list"] and it["listed"])
        print(f"{added['list']} {added['id']} is listed: {spread(own, trucks, added['acked_unix_ms'])}")


def check(logs: list[Path], records: list[Path], additions: list[Line]) -> bool:
    published, crowds = [line for log in logs for line in lines_of(log)], [lines_of(record) for record in records]
    lines = [line for crowd in crowds for line in crowd]
    print_times(published, additions, lines)
    usages = [{**it, "trucks": crowd[0]["trucks"]} for crowd in crowds for it in crowd if it["event"] == "usage"]
    if usages:
        memory, cpu_s = (max(it[name] / it["trucks"] for it in usages) for name in ("resident_bytes", "cpu_s"))
        print(f"a truck took at most {memory / 1e3:.0f} kB and {cpu_s * 1e3:.1f} ms of CPU")
        print(f"a crowd kept frames waiting for at most {max(it['lag_s'] for it in usages):.1f} s")
    broken = broken_promises(published, lines) | wrong_answers(additions, lines)
    print("\n".join(f"BROKEN: {it}" for it in sorted(broken)) or "the records break no promise")
    return not broken


def rehearse(driftcast: str, crowd: str, trucks: int) -> bool:
    def start(name: str, command: str) -> subprocess.Popen[bytes]:
        with Path(f"{name}.out").open("w") as out, Path(f"{name}.log").open("w") as log:
            return subprocess.Popen(command.split(), stdout=out, stderr=log)

    def publish(site: int, what: str) -> None:
        with Path(CLASS).open("ab") as bundle:
            bundle.write(os.urandom(400))
        said = sh(f"./driftcast issuer publish issuer{site} {CLASS} {CLASS} --urgent --json")
        print(f"{json.loads(said)['version']}: {what}", flush=True)

    def has_newest(gateway: str) -> bool:
        active = Path(gateway, "active", CLASS)
        return active.exists() and active.read_bytes() == Path(CLASS).read_bytes()

    os.symlink(driftcast, "driftcast")
    os.symlink(crowd, "crowd")
    sh("""
        ip link set lo up mtu 1500
        nft 'table ip loss { chain in { type filter hook input priority 0; numgen random mod 100 < 2 drop; }; }'
        ./driftcast issuer init issuer1 2>&1; cp issuer1/trust.json .
        ./driftcast issuer join issuer2 --trust trust.json --key issuer1/keys/release-* --key issuer1/keys/heartbeat-* 2>&1
    """)
    publish(1, "before the trucks arrive")
    upstream = "&".join(f"peer=127.{site}.0.{ISSUER}:7401" for site in SITES)
    for site in SITES:
        start(f"issuer{site}", f"./driftcast issuer run issuer{site} --link udp://127.{site}.0.{ISSUER}:7401")
    gateways = {}
    for host in (f"127.{site}.0.{gateway}" for site in SITES for gateway in GATEWAYS):
        sh(f"./driftcast device init {host} --trust trust.json")
        links = f"--link udp://{host}:7402 --link udp://{host}:0?{upstream}"
        gateways[host] = start(host, f"./driftcast device run {host} --trust trust.json {links}")
    flags = f"--trust trust.json --trucks {trucks} --duration 155s " + " ".join(f"--gateway {it}:7402" for it in gateways)
    crowds = [start(f"crowd{site}", f"./crowd {flags} --bind 127.{site}.0.{CROWD}:1024") for site in SITES]
    time.sleep(30)
    publish(1, "in peace")
    time.sleep(15)
    publish(2, "a gateway is lost while it sends")
    doomed = next(iter(gateways))
    wait(lambda: has_newest(doomed), 10)
    gateways[doomed].kill()
    time.sleep(15)
    rules = "ip saddr 127.1.0.0/16 ip daddr 127.2.0.0/16 drop; ip saddr 127.2.0.0/16 ip daddr 127.1.0.0/16 drop"
    sh(f"nft 'table ip split {{ chain in {{ type filter hook input priority 0; {rules}; }}; }}'")
    publish(2, "the sites are split for 20 s")
    time.sleep(20)
    sh("nft delete table ip split")
    has_run = [it.wait() for it in crowds] == [0] * len(crowds)
    peers = [json.loads(sh(f"./driftcast device status issuer{site}/relay --json"))["transports"][0]["peers"] for site in SITES]
    print(f"the issuers know of {peers} peers")
    sh("".join(f"./driftcast issuer log issuer{site} --json >>published;" for site in SITES))
    return check([Path("published")], [Path(f"crowd{site}.out") for site in SITES], []) and has_run and max(peers) <= len(gateways)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    verbs = parser.add_subparsers(dest="verb", required=True)
    checking, rehearsing = verbs.add_parser("check"), verbs.add_parser("rehearse")
    checking.add_argument("--log", type=Path, action="append", required=True, help="what `issuer log --json` printed")
    checking.add_argument(
        "--additions", type=Path, help="a JSON line with list, id, sent_unix_ms and acked_unix_ms for each added id of --ask"
    )
    checking.add_argument("records", type=Path, nargs="+", help="what each crowd printed")
    for program in "driftcast", "crowd":
        rehearsing.add_argument(program, type=os.path.abspath)
    rehearsing.add_argument("--trucks", type=int, default=2_000, help="in each of the two crowds")
    args = parser.parse_args()
    if args.verb == "check":
        sys.exit(not check(args.log, args.records, lines_of(args.additions) if args.additions else []))
    if os.getpid() == 1:
        sys.exit(not rehearse(args.driftcast, args.crowd, args.trucks))
    with tempfile.TemporaryDirectory() as folder:
        again = [sys.executable, os.path.abspath(__file__), "rehearse", args.driftcast, args.crowd, f"--trucks={args.trucks}"]
        sys.exit(subprocess.run([*UNSHARE, *again], cwd=folder, check=False).returncode)


if __name__ == "__main__":
    main()
