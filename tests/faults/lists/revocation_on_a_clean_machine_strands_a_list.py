"""After a theft the issuer moves to a clean machine, and revokes the keys there. The operator has a copy of a secret list's ids.
Right: `list resume` or `list init` takes the list up again, a truck answers for it, and it stays secret. With --control the keys are only rotated."""

from rigs.bucket import done, last, must, run, write
from rigs.rebuilds import carry, rebuild

must("issuer init A --stamp-bits 8"), must("issuer device-key A 1 truck.key")
must("device init truck --trust A/trust.json --key truck.key"), must("device init gateway --trust A/trust.json"), must("device init spy --trust A/trust.json")
must(f"list init A cards {write('1')} --secret"), must("list add A cards 17"), carry("A", "gateway", "truck")
ids = write(must("list export A cards").stdout)
rebuild()
must("issuer evict N --all")
for command in (f"list resume N cards {ids}", f"list init N cards {ids}", f"list init N cards {ids} --secret"):
    if not (taken := run(command)).returncode:
        break
run("list add N cards 18"), carry("N", "truck", "spy")
answers = [run(f"list check truck cards {id}").returncode for id in (1, 17, 18, 19)]
leaked = run("list export spy cards").stdout.split()
done(answers == [1, 1, 1, 0] and not leaked, f"the truck answers {answers}, and a device without a key reads {leaked}. {last(taken)}")
