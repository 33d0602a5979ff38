"""B's clock is fast. It loses the bucket and adds 17, which a truck lists and A's daemon overhears. A runner, which hears nothing, then adds 18.
Right: the truck never calls 17 clear, and calls other ids clear again once B has the bucket. With --control B's clock is right."""

from rigs.bucket import CONTROL, device, done, init, join, link, must, need, run, start, until, write


def check(id):
    return run(f"list check truck cards {id}")


fast_s = 0 if CONTROL else 300
init(), (door := join("B")), join("runner", ["release"])
must(f"list init A cards {write('1')}"), must("issuer status B"), must("issuer status runner")
device("truck", 7000), start(f"issuer run A {link(7001, 7000)} --list-batch 1h"), start(f"issuer run B {link(7002, 7000)} --list-batch 1h", fast_s)
need(until(lambda: check(1).returncode == 1, 60), "the list has not come")
door.cut(), run("list add B cards 17", fast_s)
need(until(lambda: check(17).returncode == 1, 60), "17 has not come")
need(until(lambda: "suspected theft" in run("issuer status runner").stderr, 60), "A has not told the bucket")
must("list add runner cards 18")
need(until(lambda: check(18).returncode == 1, 60), "18 has not come")
if until(lambda: check(17).returncode == 0, 10):
    done(False, "17 is clear")
must("list add runner cards 19"), need(until(lambda: check(19).returncode == 1, 60), "19 has not come")
door.heal()
until(lambda: check(17).returncode == 0 or check(99).returncode == 0, 120)
is_right = [check(id).returncode for id in (17, 18, 19, 99)] == [1, 1, 1, 0]
done(is_right and until(lambda: run("issuer status A").returncode == 0, 60), f"after the outage 17 is {check(17).stdout.strip()}, and 99 is {check(99).stdout.strip()}")
