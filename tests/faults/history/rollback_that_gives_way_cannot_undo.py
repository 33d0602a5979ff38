"""A delegate, a machine without the bucket and a restored issuer each roll back over two urgent releases of their own.

Each must be refused until it has `--urgent` and `--undo` names the second, and then give a command that takes the truck back.
`--control` publishes the first bundle again instead.
"""

import shutil

from rigs.bucket import CONTROL, active, done, init, must, need, publish, run
from rigs.conflicts import carry, delegate
from rigs.rollbacks import go_back


def story(at, cls, flags="", trust="trust.json", before=lambda: None):
    truck = f"truck-{at}"
    must(f"device init {truck} --trust {trust}")
    good, _, worse = (publish(at, bundle, "--urgent", cls)["version"] for bundle in ("good", "bad", "worse"))
    carry(at, truck), before()
    need(active(truck, cls) == b"worse", "the truck did not take the last release")
    rollback = f"issuer rollback {at} {cls} {good} {flags}"
    is_guarded = all(run(f"{rollback} {less}").returncode == 1 for less in ("", "--urgent"))
    is_done = publish(at, "good", f"--urgent {flags}", cls) if CONTROL else go_back(f"{rollback} --urgent --undo {worse}", unheard=True)
    carry(at, truck, flags)
    return is_guarded, bool(is_done), active(truck, cls)


def restore():
    shutil.move("R", "backup"), shutil.move("R.floor", "lost"), shutil.copytree("backup", "R")
    need("restored" in run("issuer status R").stderr, "the issuer did not notice the restore")


init(), delegate("D"), must("issuer init R --stamp-bits 8")
seen = [story("D", "rev"), story("A", "own", "--without-store"), story("R", "rev", trust="R/trust.json", before=restore)]
done(set(seen) == {(True, True, b"good")}, f"refused without consent, done with it, and the truck's bundle: {seen}")
