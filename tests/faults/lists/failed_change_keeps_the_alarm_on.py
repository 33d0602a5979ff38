"""The issuer's disk is full while a service adds an id, and the service sends its change elsewhere. Then the disk has room again.
Right: `issuer status` passes. With --control the service sends its change to this machine again."""

import os
import subprocess

from rigs.bucket import CONTROL, done, last, link, mount_small_disk, must, need, run, start, until, write


def put(id):
    words = ["curl", "-so/dev/null", "-w%{http_code}", "-XPUT", f"-HAuthorization: Bearer {token}", f"http://127.0.0.1:7402/lists/cards/{id}"]
    return subprocess.run(words, capture_output=True, text=True).stdout


mount_small_disk(), os.mkdir("disk/A"), os.symlink("disk/A", "A")
must("issuer init A --stamp-bits 8"), must(f"list init A cards {write('1')}")
token = must("list token tokens.toml fraud --add cards").stdout.strip()
start(f"issuer run A {link(7001, 7000)}&direction=send --write-api 7402 --write-tokens tokens.toml")
need(until(lambda: put(2) == "200", 60), "the write API does not work")
subprocess.run("cat /dev/zero >disk/filler", shell=True, stderr=subprocess.DEVNULL)
ids = iter(range(3, 10**6))
need(until(lambda: put(next(ids)) == "503", 60), "no change has failed")
os.remove("disk/filler")
need(not CONTROL or until(lambda: put(3) == "200", 60), "no change has worked")
done(until(lambda: run("issuer status A").returncode == 0, 30), f"status says: {last(run('issuer status A'))}")
