"""A thief adds 66 to a list. The issuer moves to a clean machine, hears the fleet, revokes the keys, and makes the list again from checked ids.
Right: the list lacks 66, or `list init` says that it may be a thief's and the log shows it. With --control the thief adds nothing, and the keys are only rotated."""

from rigs.bucket import CONTROL, done, last, must, write
from rigs.rebuilds import carry, rebuild

must("issuer init A --stamp-bits 8"), must("issuer device-key A 1 gateway.key"), must("device init gateway --trust A/trust.json")
must(f"list init A cards {write('1')}")
CONTROL or must("list add A cards 66")
carry("A", "gateway"), rebuild()
made = must(f"list resume N cards {write('1')}" if CONTROL else f"list init N cards {write('1')} --secret=false")
ids, log = must("list export N cards").stdout.split(), must("list log N cards").stdout
done("66" not in ids or ("thief" in made.stderr and "restore:fleet" in log and "66" in log), f"the list has {ids}. {last(made)}")
