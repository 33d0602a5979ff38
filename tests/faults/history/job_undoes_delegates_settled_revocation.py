"""The issuer's routine job undoes a delegate's revocation that has won a conflict, and nothing reports it.

The issuer rotates its keys, and revokes in a delegated class. The delegate's daemon is down, so the delegate's later
revocation is of the old epoch, with a lower version. It wins the conflict. The delegate settles that as runbook 11
says, and publishes routinely. The issuer has only overheard that revocation, so its own job must be refused, or the
gateway must keep the revocation. `--control` leaves out the rotation.
"""

import time

from rigs.bucket import CONTROL, active, device, done, link, must, need, publish, run, start, stop, until, write
from rigs.conflicts import delegate, report, status

must("issuer init A --stamp-bits 8")
delegate("D")
start(f"issuer run A {link(7001, 7003)}")
daemon = start(f"issuer run D {link(7002, 7003)}")
device("G", 7003, 7001, 7002)
first = publish("D", "deny 1\n", "--urgent")["version"]
need(until(lambda: report("A").get("version") == first, 30), "the issuer did not hear the delegate")
stop(daemon)
if not CONTROL:
    must("issuer rotate A")
loser = publish("A", "deny 1 2\n", "--urgent")["version"]
need(until(lambda: active("G") == b"deny 1 2\n", 30), "the gateway did not take the issuer's revocation")
winner = publish("D", "deny 1 2 17\n", "--urgent")["version"]
start(f"issuer run D {link(7002, 7003)}")
need(until(lambda: active("G") == b"deny 1 2 17\n", 90), "the delegate's revocation did not win")
must(f"issuer settle D rev {winner} --over {loser}")
time.sleep(3)  # A job that follows `settle` at once is often refused as overlapping it.
routine = publish("D", "deny 1 2 17\n# routine\n")["version"]
need(until(lambda: report("A").get("version") == routine, 30), "the issuer did not hear the delegate")

job = run(f"issuer publish A rev {write('deny 1 2')}")
is_undone = job.returncode == 0 and until(lambda: b"17" not in active("G"), 20)
done(
    not is_undone,
    f"the job exited with {job.returncode}, the gateway has {active('G')}, and status passes: {status('A')[0], status('D')[0]}",
)
