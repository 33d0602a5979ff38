#!/usr/bin/env python3
"""Runs the main job on the example firmware: the real issuer feeds an emulated Cortex-M4 through its serial port.

    tests/firmware/main_job.py PROGRAM

The link has frames of 200 bytes, loses a fifth of them, and adds forgeries. Killing QEMU stands for a power cut. It needs
qemu-system-arm, and a cargo that can build for thumbv7em-none-eabihf. It prints what each kind of work has cost.
"""

import contextlib
import json
import os
import random
import re
import socket
import subprocess
import sys
import tempfile
import threading
import time
import uuid
from pathlib import Path

FIRMWARE = Path(__file__).resolve().parents[2] / "firmware"
LIMIT_S = 600
END = b"\xc0"


def build(trust):
    built = subprocess.run(
        ["cargo", "build", "--release", "--locked", "--message-format=json-render-diagnostics"],
        cwd=FIRMWARE, env={**os.environ, "DRIFTCAST_TRUST": str(trust)}, check=True, stdout=subprocess.PIPE,
    )
    return next(filter(None, (json.loads(line).get("executable") for line in built.stdout.splitlines())))


class Board:
    """One run of QEMU, with the flash in a file that outlasts it."""

    def __init__(self, image):
        (self.modem, modem), (console, far_console) = socket.socketpair(), socket.socketpair()
        with modem, far_console:
            self.qemu = subprocess.Popen(
                ["qemu-system-arm", "-machine", "mps2-an386,memory-backend=flash", "-icount", "shift=0", "-kernel", image,
                 "-object", "memory-backend-file,id=flash,size=16M,mem-path=flash.bin,share=on",
                 "-display", "none", "-monitor", "none", "-nic", "none",
                 "-chardev", f"socket,id=modem,fd={modem.fileno()}", "-serial", "chardev:modem",
                 "-chardev", f"socket,id=console,fd={far_console.fileno()}", "-serial", "chardev:console"],
                pass_fds=[modem.fileno(), far_console.fileno()], stdin=subprocess.DEVNULL,
            )
        self.modem.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
        console.settimeout(LIMIT_S)
        self.console = console.makefile("rw", newline="\n")
        assert self.line() == "ready"

    def line(self):
        line = self.console.readline().strip()
        assert line and not line.startswith(("panic", "error")), f"the firmware says {line!r}"
        return self.line() if line == "activated a release" else line

    def ask(self, command):
        print(command, file=self.console, flush=True)
        return self.line()

    def until(self, command, pattern):
        deadline = time.monotonic() + LIMIT_S
        while not re.search(pattern, answer := self.ask(command)):
            assert time.monotonic() < deadline, f"{answer!r} never matched {pattern!r}"
            time.sleep(0.2)
        print(answer, flush=True)

    def lacking_bytes(self):
        return [int(re.search(r"lacking_bytes: (\d+)", self.ask(f"status {name}"))[1]) for name in ["gate", "badges"]]

    def cut_power(self):
        self.qemu.kill()
        self.qemu.wait()


class Air(threading.Thread):
    """Takes the issuer's KISS frames, and gives most of them to the board that is listening, if that keeps up."""

    def __init__(self):
        super().__init__(daemon=True)
        self.server, self.board, self.frames_left = socket.create_server(("127.0.0.1", 0)), None, 0
        self.start()

    def run(self):
        rng = random.Random(1)
        while True:
            connection, rest = self.server.accept()[0], b""
            with connection, contextlib.suppress(ConnectionError):
                while data := connection.recv(4096):
                    *frames, rest = (rest + data).split(END)
                    for frame in filter(None, frames):
                        if rng.random() < 0.2:
                            self.give(frame[:-1] + (b"a" if frame[-1:] != b"a" else b"b"))
                            # Symbols of a payload that nobody has signed fill the memory in which early ones wait.
                            self.give(b"\0\x40" + rng.randbytes(99).hex().encode())
                        elif self.give(frame):
                            self.frames_left -= 1

    def give(self, frame):
        with contextlib.suppress(OSError):
            return self.frames_left > 0 and self.board.modem.send(END + frame + END, socket.MSG_DONTWAIT)

    def reach(self, board, frames=10**9):
        self.board, self.frames_left = board, frames


def main(program, cleanup):
    def run(*arguments):
        done = subprocess.run([program, *arguments], capture_output=True, text=True, check=False)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def publish(*options):
        Path("rules").write_text("".join(sorted(rules)))
        return json.loads(run("issuer", "publish", "issuer", "gate", "rules", "--json", *options))["version"]

    def power_on():
        board = Board(image)
        cleanup.callback(board.cut_power)
        return board

    rng = random.Random(2)
    badges = [str(uuid.UUID(int=rng.getrandbits(128))) for _ in range(3002)]
    *refused, stolen, good = badges
    rules = [f"{rng.getrandbits(128):032x}\n" for _ in range(1515)]
    run("issuer", "init", "issuer", "--stamp-bits", "16")
    image = build(Path("issuer/trust.json").resolve())
    subprocess.run(["size", image], check=True)
    Path("badges").write_text("\n".join(refused))
    run("list", "init", "issuer", "badges", "badges", "--small")
    version = publish("--small")
    air = Air()
    link = f"kiss://127.0.0.1:{air.server.getsockname()[1]}?direction=send&mtu=200&rate=200kbit"
    with open("log", "w") as log:
        issuer = subprocess.Popen([program, "issuer", "run", "issuer", "--link", link], stderr=log)
    cleanup.push(lambda failure, *_: failure and print(Path("log").read_text()[-4000:]))
    cleanup.callback(issuer.wait)
    cleanup.callback(issuer.kill)

    # The board hears a few frames at a time, so it has only a part of each class when its power is cut.
    board = power_on()
    board.until(f"badge {good}", "cannot tell")
    for _ in range(LIMIT_S):
        air.reach(board, 20)
        time.sleep(0.5)
        if re.search(r"symbol [1-9]\d+ times", board.ask("costs")):
            break
    air.reach(board, 0)
    before = board.lacking_bytes()
    board.cut_power()
    board = power_on()
    # A list's second class may have been heard of in between, and that has one symbol.
    kept = [now <= then + 168 for then, now in zip(before, board.lacking_bytes()) if then > 168]
    assert kept and all(kept), before

    air.reach(board)
    board.until("status gate", rf"version: Some\(Version\({version}\)\), len: 49995, age_s: None")
    board.until(f"badge {stolen}", ": clear")
    for badge in rng.sample(refused, 10):
        assert board.ask(f"badge {badge}").endswith(": listed")
    run("list", "add", "issuer", "badges", stolen)
    board.until(f"badge {stolen}", ": listed")

    # The most classes and more roots than it keeps take the most memory.
    Path("other").write_text("other")
    for number in range(61):
        run("issuer", "publish", "issuer", f"other-{number}", "other")
    for _ in range(8):
        run("issuer", "rotate", "issuer")
    rules += [f"{rng.getrandbits(128):032x}\n" for _ in range(20)]
    version = publish("--urgent")
    board.until("status gate", rf"epoch 9, .* version: Some\(Version\({version}\)\)")
    assert board.ask("read 33000") == f"read 33000: {sorted(rules)[1000].strip()}"
    board.until(f"badge {good}", ": clear")
    # The emulated clock does not keep pace with the real one, so it is set a little ahead.
    board.ask(f"time {int(time.time()) + 2 * LIMIT_S}")
    board.until("status gate", r"age_s: Some\(\d{3,}\)")
    board.until("status badges", r"age_s: Some.* is_behind: false, missing_urgent: None, is_disputed: false")
    print(board.ask("costs").replace("; ", "\n  "))

    air.reach(board, 0)
    board.cut_power()
    board = power_on()
    assert re.search(rf"epoch 9, .* Some\(Version\({version}\)\), len: 50655, age_s: None", board.ask("status gate"))
    assert [board.ask(f"badge {badge}").split()[-1] for badge in [stolen, good]] == ["listed", "clear"]
    print("the main job works on an emulated Cortex-M4")


if __name__ == "__main__":
    driftcast = Path(sys.argv[1]).resolve()
    with tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder), contextlib.ExitStack() as stack:
        main(driftcast, stack)
