"""Four running OPAs have a bundle without roots, and its class is retired. All four get their answer before any has asked again.
Right: each loses the retired data. With --control there are three.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import signal

import rigs.opa
from rigs.opa import DOOR, api, ask, build, is_open, opa
from rigs.services import CONTROL, done, issuer, must, need, port, publish, run, start, status, until

link = issuer()
must("device init t --trust iss/trust.json")
start(f"device run t --trust iss/trust.json {link()} --api {api}")
publish("map 1", "maps"), publish(build(DOOR), "door")
ports = [port() for _ in range(3 if CONTROL else 4)]


def of_each(question):
    return [question() for rigs.opa.at in ports]


engines = of_each(lambda: opa("door"))
need(until(lambda: all(of_each(is_open)), 60), "an OPA did not load the bundle")
# Each OPA begins its long poll meanwhile.
until(lambda: False, 3)
for engine in engines:
    engine.send_signal(signal.SIGSTOP)
must("issuer retire iss door --urgent")
need(until(lambda: status()["classes"]["door"]["state"] == "retired", 30), "no retirement")
until(lambda: False, 2)
for engine in engines:
    engine.send_signal(signal.SIGCONT)
permits = lambda: of_each(lambda: ask("permits"))
done(until(lambda: not any(permits()), 30), f"data.permits is {permits()}, and --max-age passes: {run('device status t --max-age 1h').ok}")
