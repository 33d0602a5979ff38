"""An issuer and a gateway write one mirror, and a truck reads it. A seeded sequence of troubles hits the server, the files and
the writers, among routine and urgent releases. The last release is a revocation, published just before or after the troubles end.

Right: a new truck on a sound server has it within a minute and a quarter, by when the writers must have mended the mirror. The first
truck then has it within a poll and its transfer time. Each seed has a network of its own, and SEED=N runs only that one.
`--control` leaves the troubles out.
"""

import contextlib
import glob
import os
import random
import signal
import subprocess
import sys
import time

from rigs.certificates import problems
from rigs.disks import tmpfs
from rigs.mirrors import LINK
from rigs.web import web
from rigs.wires import BIN, CONTROL, device, done, fleet, has, issuer, need, procs, publish, read, until

SEEDS, STEPS, STEP_S = (1, 2, 3, 4), 14, 1.5
POLL_S, TRANSFER_S, MENDING_S = 3, 10, 75

if "SEED" not in os.environ:
    line = ["unshare", "-n", "sh", "-c", 'ip link set lo up && exec "$@"', "-", sys.executable, "-B", __file__, BIN, *sys.argv[2:]]
    runs = [subprocess.Popen(line, env=os.environ | {"SEED": str(seed)}, stdout=subprocess.PIPE, text=True) for seed in SEEDS]
    procs += runs
    words = "; ".join(run.communicate()[0].strip() for run in runs)
    need(all(run.returncode in (0, 1) for run in runs), words)
    done(not any(run.returncode for run in runs), words.replace("OK: ", ""))

seed = int(os.environ["SEED"])
draw, story = random.Random(seed), []


def file_of(request):
    return read("." + request.path.partition("?")[0]) or b""


def hang_up(request):
    request.close_connection = True
    return True


def stay_silent(request):
    rule = server.rule
    until(lambda: server.rule is not rule, 60)
    return hang_up(request)


def cut_short(request):
    body = file_of(request)
    request.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body[: len(body) // 2]))
    return hang_up(request)


def answer_from_cache(request):
    return request.answer(200, cached[name]) if (name := request.path.partition("?")[0][1:]) in cached else request.answer(404)


ANSWERS = {
    "503": lambda request: request.answer(503),
    "404": lambda request: request.answer(404),
    "redirect": lambda request: request.answer(302, Location="/login"),
    "login page": lambda request: request.answer(200, b"<html>Please log in.</html>" * 200),
    "ignored range": lambda request: request.answer(200, file_of(request)),
    "wrong bytes": lambda request: request.answer(200, file_of(request)[::-1]),
    "reset": hang_up,
    "silence": stay_silent,
    "cut answer": cut_short,
    "stale cache": answer_from_cache,
}
STARTS = [lambda: issuer("udp://127.0.0.1:7400", more="--mirror mirror")]
STARTS += [lambda: device("gateway", "udp://127.0.0.1:0?peer=127.0.0.1:7400", more="--mirror mirror")]


def newest(pattern):
    return sorted(glob.glob(f"mirror/{pattern}"), key=os.path.getmtime)[-1:]


def delete(pattern, _):
    for path in newest(pattern):
        os.remove(path)


def damage(pattern, _):
    for path in newest(pattern):
        with open(path, "r+b") as file:
            file.write(b"damaged")


def add_stray(*_):
    open("mirror/index.html", "w").close()


def fill_disk(*_):
    os.system("cat /dev/zero >>disk/filler 2>/dev/null")


def pause(_, writer):
    writers[writer].send_signal(signal.SIGSTOP)


def crash(_, writer):
    writers[writer].kill(), writers[writer].wait()
    writers[writer] = STARTS[writer]()


def end_troubles():
    server.rule = lambda _: False
    open("disk/filler", "w").close()
    for writer in writers:
        writer.send_signal(signal.SIGCONT)


def begin_troubles():
    name, part = draw.choice(list(ANSWERS)), draw.choice(["/", "/head", "/statements/", "/payloads/"])
    act = draw.choice([delete, damage, add_stray, fill_disk, pause, crash])
    pattern, writer = draw.choice(["head", "heartbeats", "statements/*", "payloads/*"]), draw.randrange(2)
    story.append(f"{name} for {part}, {act.__name__}({pattern}, {writer})")
    if not CONTROL:
        server.rule = lambda request: part in request.path and ANSWERS[name](request)
        # A writer may remove the file first, and a full disk has no room for another.
        with contextlib.suppress(OSError):
            act(pattern, writer)


def release(flags):
    bundle.extend(draw.randbytes(draw.choice([20, 5_000, 30_000])))
    publish("list", bundle, flags)


tmpfs("disk", "8m"), os.mkdir("disk/mirror"), os.symlink("disk/mirror", "mirror")
bundle, server, _ = bytearray(), web(), web(8081)
fleet(), release("")
writers = [start() for start in STARTS]
device("truck", f"{LINK}?poll={POLL_S}s")
need(until(lambda: has("truck", "list", bundle) and has("gateway", "list", bundle), 60), "the first version did not come")
cached = {path: read(path) for path in glob.glob("mirror/**", recursive=True) if os.path.isfile(path)}

for _ in range(STEPS):
    end_troubles()
    if flags := draw.choice([None, None, " ", "--urgent"]):
        release(flags)
    begin_troubles()
    time.sleep(STEP_S)
# A paused issuer would not answer the command.
writers[0].send_signal(signal.SIGCONT)
if seed % 2:
    end_troubles()
release("--urgent")
time.sleep(0 if seed % 2 else 2 * POLL_S)
end_troubles()

ended = time.time()
device("witness", "http://127.0.0.1:8081/mirror?poll=1s")
if not until(lambda: has("witness", "list", bundle), MENDING_S):
    done(False, f"seed {seed}: the mirror is not mended: {problems('witness')}, after {story}")
mended = time.time()
if not until(lambda: has("truck", "list", bundle), 1.25 * POLL_S + TRANSFER_S):
    done(False, f"seed {seed}: the truck lacks the revocation: {problems('truck')}, after {story}")
done(True, f"seed {seed}: {mended - ended:.0f} s + {time.time() - mended:.0f} s")
