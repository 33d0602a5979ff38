"""A class has a delegate. A gateway has its rollout, but has not heard of the urgent halt, which the trust file lists.
Right: each row of `fleet report` is a version of the log, and none is said to be left out. With --control the gateway has heard.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import json

from rigs.approvers import attempt, report
from rigs.rollbacks import go_back
from rigs.wires import CONTROL, device, done, fleet, issuer, need, publish, run, stop, until


def logged():
    return [json.loads(line).get("version") for line in run("issuer log iss --json").splitlines()]


def wait_for_gateway():
    heard = lambda: json.loads(run("fleet report --json --from http://127.0.0.1:7200"))["releases"]
    need(until(lambda: any(row["version"] == logged()[-1] for row in heard()), 60), "the gateway lacks the newest release")


fleet()
run(f"issuer rotate iss --delegate {run('issuer keygen office.key').strip()}=rev")
device("gateway", "udp://127.0.0.1:7100", more="--api 7200")
need(until(lambda: not attempt("fleet report --from http://127.0.0.1:7200").returncode, 60), "the gateway has no API")
daemon = issuer("udp://127.0.0.1:0?peer=127.0.0.1:7100")
publish("rev", b"deny 1\n", "--urgent"), wait_for_gateway()
publish("rev", b"deny 1\ndeny 2\n", "--stage 50%"), wait_for_gateway()
CONTROL or stop(daemon)
go_back("issuer rollback iss rev --urgent", unheard=True)
CONTROL and wait_for_gateway()
wrong = [(row["version"], row["is_left_out"]) for row in report(7200)["releases"] if row["version"] not in logged() or row["is_left_out"]]
done(not wrong, f"the rows that were never published or are said to be left out: {wrong}")
