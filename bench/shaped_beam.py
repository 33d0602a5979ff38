#!/usr/bin/env python3
"""Runs a real issuer and real daemons on a shaped 4 kbit/s beam, and the same scenario in the simulator (numpy, iproute2).

The classes are those of `day`. Routine changes are under way when a revocation is published, and each truck tunes in at
some time after that. This program is the satellite: it gives each frame its airtime and latency, and loses a tenth for each
truck. It all runs in namespaces of its own, which end with it. It fails if the mean waits differ by over a fifth.
"""

import argparse
import json
import os
import random
import select
import socket
import statistics
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import deque
from pathlib import Path
from threading import Thread

from cases import KB, MB, Plan, id_lists, noise
from shaped import UNSHARE, run

TRUCKS, FIRST_PORT, SATELLITE = 100, 7500, ("127.0.0.1", 7402)
RATE_BPS, MTU, LATENCY_S, LOSS = 4000, 340, 0.6, 0.1
# IPv4 and UDP.
OVERHEAD_BYTES = 28
REVOKED_S, LAST_ARRIVAL_S = 20, 120
TOLERANCE = 0.2


def write_scenario(folder: Path, seed: int, stay_s: int) -> None:
    plan = Plan("shaped-beam", folder, seed, 1, 1)
    plan.duration = LAST_ARRIVAL_S + stay_s
    plan.devices("truck", "t", TRUCKS, sync_ms=0, classes=["revocations"])
    plan.link("sat", rate_bps=RATE_BPS, mtu=MTU, frame_overhead=OVERHEAD_BYTES, latency_ms=1000 * LATENCY_S, loss=LOSS)
    plan.meet(0, plan.duration, "sat", "issuer", "beam")
    for truck, arrival_s in enumerate(arrivals_s(seed)):
        plan.meet(arrival_s, plan.duration, "sat", f"t{truck}", "beam")
    classes = [
        ("route-bans", id_lists(plan.rng, 1500 * KB, 200), 2),
        ("cargo-rules", id_lists(plan.rng, 50 * KB, 10), 6),
        ("maps", noise(plan.rng, 8 * MB, changed=0.05), 10),
        ("revocations", id_lists(plan.rng, 400 * KB, 20), REVOKED_S),
    ]
    for policy, versions, _ in reversed(classes):
        plan.bundle(policy, next(versions))
    for policy, versions, at_s in classes:
        plan.bundle(policy, next(versions), at_s=at_s, urgent=policy == "revocations")
    plan.write()


def arrivals_s(seed: int) -> list[float]:
    rng = random.Random(seed)
    return [round(rng.uniform(REVOKED_S, LAST_ARRIVAL_S), 2) for _ in range(TRUCKS)]


def simulate(lab: Path, folder: Path) -> list[float]:
    """When each truck has the revocation."""
    run(f"{lab} sim {folder}/scenario.toml --out {folder} --no-score")
    events = map(json.loads, (folder / "events.jsonl").read_text().splitlines())
    at_s = {event["device"]: event["t"] for event in events if event["event"] == "activated"}
    return [at_s.get(f"t{truck}", float("inf")) for truck in range(TRUCKS)]


def carry(udp: socket.socket, began: float, seed: int) -> None:
    """Sends each frame on to the trucks that were listening when it began."""
    on_air: deque[tuple[float, float, bytes]] = deque()
    rng, arrivals, free_at = random.Random(seed), arrivals_s(seed), began
    while True:
        if select.select([udp], [], [], max(0, on_air[0][0] - time.time()) if on_air else None)[0]:
            frame, start = udp.recv(2048), max(free_at, time.time())
            free_at = start + (len(frame) + OVERHEAD_BYTES) * 8 / RATE_BPS
            on_air.append((free_at + LATENCY_S, start, frame))
            continue
        _, start, frame = on_air.popleft()
        for truck, arrival_s in enumerate(arrivals):
            if began + arrival_s <= start and rng.random() >= LOSS:
                udp.sendto(frame, ("127.0.0.1", FIRST_PORT + truck))


def play(issuer: str, device: str, folder: Path) -> list[float]:
    """As `simulate`, with real daemons. Their files are in memory, so that they do not wait for each other's syncs."""
    run("mount -t tmpfs tmpfs /run")
    run("ip link set lo up")
    os.chdir("/run")
    scenario = tomllib.loads((folder / "scenario.toml").read_text())
    run(f"{issuer} init issuer --mtu {MTU} --stamp-bits 16")
    publications = [
        (it.get("at_s"), f"{issuer} publish issuer {it['class']} {folder / it['file']} {'--urgent' * it.get('urgent', False)}")
        for it in scenario["bundles"]
    ]
    for command in (command for at_s, command in publications if at_s is None):
        run(command)
        if not Path("parcel").exists():
            run(f"{issuer} export issuer parcel")
    daemons = []
    for truck in range(TRUCKS):
        run(f"{device} init t{truck} --trust issuer/trust.json --class revocations")
        run(f"{device} import t{truck} parcel")
        link = f"--link udp://127.0.0.1:{FIRST_PORT + truck}?direction=receive"
        daemons.append(subprocess.Popen(f"{device} run t{truck} --trust issuer/trust.json --class revocations {link}".split()))
    udp = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    udp.bind(SATELLITE)
    beam = f"udp://127.0.0.1:0?peer={SATELLITE[0]}:{SATELLITE[1]}&direction=send&rate={RATE_BPS}&mtu={MTU}"
    daemons.append(subprocess.Popen(f"{issuer} run issuer --link {beam}".split()))
    began = time.time()
    Thread(target=carry, args=(udp, began, scenario["seed"]), daemon=True).start()
    for at_s, command in [*(it for it in publications if it[0] is not None), (scenario["duration_s"], "true")]:
        time.sleep(max(0, began + at_s - time.time()))
        run(command)
    if any(daemon.poll() is not None for daemon in daemons):
        sys.exit("a daemon ended early")
    wanted = (folder / scenario["bundles"][-1]["file"]).read_bytes()
    paths = (Path(f"t{truck}/active/revocations") for truck in range(TRUCKS))
    return [path.stat().st_ctime - began if path.read_bytes() == wanted else float("inf") for path in paths]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3], help="each takes two minutes and a stay")
    parser.add_argument("--stay", type=int, default=30, help="the seconds for which the last truck listens")
    parser.add_argument("--lab", type=Path, default="target/release/driftcast-lab")
    parser.add_argument("--issuer", type=Path, default="target/release/driftcast", help="the program that sends")
    parser.add_argument("--trucks", type=Path, help="the program that listens, if it is another")
    parser.add_argument("--inside", type=Path, help=argparse.SUPPRESS)
    options = parser.parse_args()
    issuer, trucks = options.issuer.resolve(), (options.trucks or options.issuer).resolve()
    if options.inside:
        print(json.dumps(play(f"{issuer} --log error issuer", f"{trucks} --log error device", options.inside)))
        return 0
    waits_s: dict[str, list[float]] = {"real": [], "simulated": []}
    for seed in options.seeds:
        with tempfile.TemporaryDirectory() as folder:
            write_scenario(Path(folder), seed, options.stay)
            command = [*UNSHARE, sys.executable, __file__, f"--inside={folder}", f"--issuer={issuer}", f"--trucks={trucks}"]
            real = json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)
            for kind, done_s in (("real", real), ("simulated", simulate(options.lab.resolve(), Path(folder)))):
                waits_s[kind] += [at_s - arrival_s for at_s, arrival_s in zip(done_s, arrivals_s(seed), strict=True)]
    for kind, waits in waits_s.items():
        ranks = "  ".join(f"C{rank} {sorted(waits)[len(waits) * rank // 100 - 1]:.2f}" for rank in (50, 75, 99))
        print(f"{kind:10} mean {statistics.fmean(waits):.2f}  {ranks}")
    return 0 if abs(statistics.fmean(waits_s["real"]) / statistics.fmean(waits_s["simulated"]) - 1) <= TOLERANCE else 1


if __name__ == "__main__":
    sys.exit(main())
