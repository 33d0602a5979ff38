"""B adds 17 as bulk without the bucket, so that rides in the urgent part. B then has the bucket just long enough to hand the release over.
A reads the catalog, but loses the bucket before it has that release's files, and adds 18.
Right: the truck never calls 17 clear again. With --control A can read the files."""

import time

from rigs.bucket import CONTROL, device, done, init, join, link, must, need, run, start, until, write


def check(id):
    return run(f"list check truck cards {id}")


a, b, handed = init(), join("B"), []
must(f"list init A cards {write('1')}"), must("issuer status B")
device("truck", 7000)
for port, name in enumerate("AB", 7001):
    start(f"issuer run {name} {link(port, 7000)} --list-batch 1h")
need(until(lambda: check(1).returncode == 1, 60), "the list has not come")
a.rule = lambda _, key: "cut" if "payloads/" in key and not CONTROL else None
b.cut(), run("list add B cards 17 --bulk")
need(until(lambda: check(17).returncode == 1, 60), "17 has not come")
b.heal()
b.after = lambda method, key: (method, key) == ("PUT", "i/catalog") and (b.cut(), handed.append(key))
need(until(lambda: handed, 60), "B has not used the bucket"), time.sleep(4)
a.cut(), run("list add A cards 18")
need(until(lambda: check(18).returncode == 1, 60), "18 has not come")
answer = check(17)
done(answer.returncode != 0, f"17 is {answer.stdout.strip()}")
