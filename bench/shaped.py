#!/usr/bin/env python3
"""Runs forty real daemons on a shaped multicast link, and the same scenario in the simulator (numpy, iproute2, nftables).

The gate has a wire to the issuer. A program beside it replays the first open request that it overhears, and only the
gate hears that. Every frame passes one token bucket, so the daemons take turns. It all runs in namespaces of its own, which
end with it. It fails if the medians of the time or of the bytes differ by over 30%.
"""

import argparse
import json
import os
import socket
import statistics
import subprocess
import sys
import tempfile
import time
import tomllib
from pathlib import Path

from cases import KB, MB, Plan, id_lists
from check_vectors import Reader, uint

REPOSITORY = Path(__file__).resolve().parent.parent
UNSHARE = ["unshare", "--map-root-user", "--mount", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
GATE, TRUCKS = "r0", [f"t{number}" for number in range(39)]
GROUP, PORT, WIRE = "ff02::7400", 7400, "127.0.0.1:7402"
RATE_BPS, LOSS_PERCENT = 3_000_000, 20
# Ethernet, IPv6 and UDP, all of which the token bucket counts.
OVERHEAD_BYTES = 62
ADVERT, REQUEST = 1, 2
# After a request's tag and its priority comes the number of senders that it chooses.
SENDERS_AT = 5
REPLAY_MS = 100
TOLERANCE = 0.3

# For each release, the seconds from the gate's activation to the last truck's; and then the bytes on the link.
Figures = list[float]


def write_scenario(folder: Path, seed: int) -> None:
    plan = Plan("shaped", folder, seed, 1, 1)
    plan.duration = 110
    plan.devices("truck", "t", len(TRUCKS), sync_ms=0)
    plan.devices("roadside", "r", 1, sync_ms=0)
    plan.devices("truck", "h", 1)
    plan.link("backhaul", rate_bps=1_000_000_000, latency_ms=0.1, loss=0)
    plan.link("v2v", rate_bps=RATE_BPS, frame_overhead=OVERHEAD_BYTES, latency_ms=0.2, loss=LOSS_PERCENT / 100)
    plan.meet(0, plan.duration, "backhaul", f"issuer {GATE}")
    plan.meet(0, plan.duration, "v2v", " ".join([GATE, *TRUCKS]), "yard")
    plan.meet(0, plan.duration, "v2v", f"{GATE} h0", "pest")
    plan.meet(0, plan.duration, "v2v", " ".join(TRUCKS), "pest", loss="1")
    versions = id_lists(plan.rng, 400 * KB, 20)
    plan.bundle("maps", plan.rng.bytes(2 * MB), at_s=5)
    plan.bundle("revocations", next(versions), at_s=35)
    plan.bundle("revocations", next(versions), at_s=55, urgent=True)
    plan.bundle("permits", plan.rng.bytes(2 * MB), at_s=60)
    plan.hostile("h0", "scripted", 0)
    plan.write()
    with (folder / "scenario.toml").open("a") as file:
        part = '{ from = "first-request", edits = ["no-senders", "open"] }'
        file.write(f'script = [{{ on = "always", after_ms = {REPLAY_MS}, times = 1, parts = [{part}] }}]\n')


def simulate(lab: Path, folder: Path) -> Figures:
    subprocess.run([lab, "sim", folder / "scenario.toml", "--out", folder, "--no-score"], check=True, capture_output=True)
    events = [json.loads(line) for line in (folder / "events.jsonl").read_text().splitlines()]
    figures = []
    for published in (event for event in events if event["event"] == "published"):
        at = {e["device"]: e["t"] for e in events if e["event"] == "activated" and e["sha256"] == published["sha256"]}
        figures.append(max(at.get(truck, float("inf")) for truck in TRUCKS) - at[GATE])
    return [*figures, sum(event["sent_bytes"].get("v2v", 0) for event in events if event["event"] == "totals")]


def pester() -> None:
    radio, udp = socket.if_nametoindex("radio"), socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
    udp.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    udp.bind((GROUP, PORT, 0, radio))
    request = b""
    while not request:
        frame = Reader(udp.recv(2048))
        while not request and frame.at < len(frame.data) and (kind := frame.u8()) in (ADVERT, REQUEST):
            body = frame.blob()
            # One that chooses a sender would draw more or less, as the gate's label happens to match it or not.
            is_wanted = kind == REQUEST and body[SENDERS_AT] == 0
            request = bytes([kind]) + uint(len(body)) + body if is_wanted else b""
    udp = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
    # With no hops to go, a frame reaches only this host.
    udp.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_MULTICAST_HOPS, 0)
    while True:
        udp.sendto(request, (GROUP, PORT, 0, radio))
        time.sleep(REPLAY_MS / 1000)


def run(command: str) -> str:
    done = subprocess.run(command.split(), check=False, capture_output=True, text=True)
    if done.returncode:
        sys.exit(f"{command} failed: {done.stderr}")
    return done.stdout


def inside(host: str) -> str:
    return f"nsenter --net=/run/netns/{host}"


def build_network() -> None:
    """Each host's frames leave through the bucket, and a bridge reflects them to all the others."""
    run("ip link add air type veth peer mirror")
    run("ip link add hub up type bridge mcast_snooping 0")
    run("ip link set mirror master hub up")
    run("ip link set mirror type bridge_slave hairpin on")
    run("ip link set air up")
    run(f"tc qdisc add dev air root tbf rate {RATE_BPS} burst 1600 limit 1000000")
    for host in [GATE, *TRUCKS]:
        run(f"ip netns add {host}")
        run(f"ip link add radio link air netns {host} type macvlan mode vepa")
        run(f"{inside(host)} ip link set radio up")
        run(f"{inside(host)} ip link set lo up")
        drop = f"udp dport {PORT} numgen random mod 100 < {LOSS_PERCENT} drop"
        run(f"{inside(host)} nft table ip6 t {{ chain c {{ type filter hook input priority 0 ; {drop} ; }} ; }}")


def bytes_sent() -> int:
    return int(json.loads(run("tc -s -j qdisc show dev air"))[0]["bytes"])


def play(program: Path, folder: Path) -> Figures:
    """Runs the daemons, whose files are in memory so that they do not wait for each other's syncs."""
    run("mount -t tmpfs tmpfs /run")
    os.chdir("/run")
    build_network()
    scenario, driftcast = tomllib.loads((folder / "scenario.toml").read_text()), f"{program} --log warn"
    run(f"{driftcast} issuer init issuer --mtu 1400 --stamp-bits 12")
    radio = f"--link multicast://[{GROUP}]:{PORT}?interface=radio&rate={RATE_BPS}"
    commands = [f"{inside(GATE)} {driftcast} issuer run issuer --link udp://{WIRE}"]
    for host in [GATE, *TRUCKS]:
        run(f"{driftcast} device init {host} --trust issuer/trust.json")
        wire = f"--link udp://127.0.0.1:0?peer={WIRE}" if host == GATE else ""
        commands.append(f"{inside(host)} {driftcast} device run {host} --trust issuer/trust.json {radio} {wire}")
    # The radios' addresses must first be found to be unique.
    time.sleep(3)
    daemons = [subprocess.Popen(command.split()) for command in commands]
    daemons.append(subprocess.Popen([*inside(GATE).split(), sys.executable, __file__, "--pester"]))
    began, before, figures = time.monotonic(), bytes_sent(), []
    bundles = scenario["bundles"]
    for bundle, end_s in zip(bundles, [*(later["at_s"] for later in bundles[1:]), scenario["duration_s"]], strict=True):
        time.sleep(max(0, began + bundle["at_s"] - time.monotonic()))
        file = folder / bundle["file"]
        run(f"{driftcast} issuer publish issuer {bundle['class']} {file} {'--urgent' * bundle.get('urgent', False)}")
        time.sleep(max(0, began + end_s - time.monotonic()))
        wanted, paths = file.read_bytes(), (Path(host, "active", bundle["class"]) for host in [GATE, *TRUCKS])
        at = [path.stat().st_ctime if path.exists() and path.read_bytes() == wanted else float("inf") for path in paths]
        figures.append(max(at[1:]) - at[0])
    if any(daemon.poll() is not None for daemon in daemons):
        sys.exit("a daemon, or the program that replays requests, ended early")
    return [*figures, bytes_sent() - before]


def compare(real: list[Figures], simulated: list[Figures]) -> bool:
    def row(name: str, figure: slice, scale: float = 1) -> bool:
        both = [[sum(figures[figure]) / scale for figures in runs] for runs in (real, simulated)]
        ratio = statistics.median(both[0]) / statistics.median(both[1])
        cells = (f"{statistics.median(one):7.2f} ({min(one):.2f} to {max(one):.2f})" for one in both)
        print(f"{name:28}" + "".join(f"{cell:28}" for cell in cells) + f"{ratio:.2f}")
        return abs(ratio - 1) <= TOLERANCE

    print(f"{'':30}{'real':28}{'simulated':26}ratio")
    for place, name in enumerate(["the first 2 MB", "a list of 400 KB", "its urgent patch", "another 2 MB"]):
        row(f"{name}, s", slice(place, place + 1))
    return row("all four, s", slice(-1)) & row("on the link, MB", slice(-1, None), MB)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=3, help="each takes two minutes")
    parser.add_argument("--programs", type=Path, help="the folder with both binaries; by default they are built")
    parser.add_argument("--inside", type=Path, help=argparse.SUPPRESS)
    parser.add_argument("--pester", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.pester:
        pester()
    if options.inside:
        print(json.dumps(play(options.programs / "driftcast", options.inside)))
        return 0
    if not options.programs:
        subprocess.run(["cargo", "build", "--release", "--locked"], cwd=REPOSITORY, check=True)
    programs = (options.programs or Path(os.environ.get("CARGO_TARGET_DIR", REPOSITORY / "target"), "release")).resolve()
    real, simulated = [], []
    for seed in range(options.runs):
        with tempfile.TemporaryDirectory() as folder:
            write_scenario(Path(folder), seed)
            simulated.append(simulate(programs / "driftcast-lab", Path(folder)))
            command = [*UNSHARE, sys.executable, __file__, f"--inside={folder}", f"--programs={programs}"]
            real.append(json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout))
    return 0 if compare(real, simulated) else 1


if __name__ == "__main__":
    sys.exit(main())
