"""Five services each read a list, add an id and publish it, all at once: in a directory, and then on three machines of a bucket.

Right: a truck has every acknowledged id. With --if-version that holds for routine ids too, and a refused service gets through by
trying again. Without it, it holds for urgent ids. With --control the services take turns.
"""

from concurrent.futures import ThreadPoolExecutor

from rigs.bucket import CONTROL, active, done, init, join, last, must, need, publish, run
from rigs.conflicts import carry

IDS_EACH, CHANGED = 3, 4


def serve(machine, cls, name, is_exact):
    acknowledged = []
    for number in range(IDS_EACH):
        card, file = f"card {name}-{number}\n", f"{cls}-{name}.txt"
        while True:
            version = must(f"issuer get {machine} {cls} {file}").stdout.strip()
            with open(file, "a") as copy:
                copy.write(card)
            flags = f"--if-version {version} {'--urgent' * (number % 2)}" if is_exact else "--urgent"
            said = run(f"issuer publish {machine} {cls} {file} {flags}")
            if not is_exact or said.returncode != CHANGED:
                break
        need(said.returncode == 0 or not is_exact, last(said))
        acknowledged += [card] * (said.returncode == 0)
    return acknowledged


def lost(machines, cls, is_exact):
    publish(machines[0], "".join(f"card {number}\n" for number in range(20_000)), cls=cls)
    with ThreadPoolExecutor(1 if CONTROL else 5) as pool:
        served = pool.map(lambda name: serve(machines[name % len(machines)], cls, name, is_exact), range(5))
        acknowledged = [card for cards in served for card in cards]
    need(acknowledged, "nothing was acknowledged")
    must(f"device init truck-{machines[0]}-{cls} --trust {machines[0]}/trust.json"), carry(machines[0], f"truck-{machines[0]}-{cls}")
    return sum(card.encode() not in active(f"truck-{machines[0]}-{cls}", cls) for card in acknowledged), len(acknowledged)


must("issuer init D --stamp-bits 8"), init("A"), join("B", ["release"]), join("C", ["release"])
counts = {f"{cls} in {''.join(machines)}": lost(machines, cls, cls == "exact") for machines in ("D", "ABC") for cls in ("exact", "plain")}
done(not any(missing for missing, _ in counts.values()), f"lost and acknowledged: {counts}")
