"""B's clock is fast. It loses the bucket for good and adds 17, which a truck lists. A runner, which hears nothing, then adds 18.
Right: the truck calls no id clear and `issuer status` asks for `list resume`, after which other ids are clear again. With --control B's clock is right."""

from rigs.bucket import CONTROL, device, done, init, join, link, must, need, run, start, stop, until, write


def check(id):
    return run(f"list check truck cards {id}")


fast_s = 0 if CONTROL else 300
init(), (door := join("B")), join("runner", ["release"])
must(f"list init A cards {write('1')}"), must("issuer status B"), must("issuer status runner")
device("truck", 7000), start(f"issuer run A {link(7001, 7000)} --list-batch 1h")
lost = start(f"issuer run B {link(7002, 7000)} --list-batch 1h", fast_s)
need(until(lambda: check(1).returncode == 1, 60), "the list has not come")
door.cut(), run("list add B cards 17", fast_s)
need(until(lambda: check(17).returncode == 1, 60), "17 has not come")
need(until(lambda: "suspected theft" in run("issuer status runner").stderr, 60), "A has not told the bucket")
stop(lost), must("list add runner cards 18")
need(until(lambda: check(18).returncode == 1, 60), "18 has not come")
if until(lambda: check(17).returncode == 0, 10) or not until(lambda: "list resume" in run("issuer status A").stderr, 60):
    done(False, f"17 is {check(17).stdout.strip()}, and status says: {run('issuer status A').stderr}")
must(f"list resume A cards {write('17')}")
until(lambda: check(99).returncode == 0, 60)
done([check(id).returncode for id in (17, 18, 99)] == [1, 1, 0], f"17 is {check(17).stdout.strip()}, and 99 is {check(99).stdout.strip()}")
