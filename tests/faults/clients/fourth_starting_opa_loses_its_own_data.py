"""A class without roots was retired, and stays in the config of four OPAs that do not persist it. They start together, each is given data of its own,
and all four get their first answer before any has asked again. Right: that data stays. With --control there are three.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import signal

import rigs.opa
from rigs.opa import DOOR, api, ask, build, is_open, opa
from rigs.services import CONTROL, done, get, issuer, must, need, port, publish, start, stop, until

link = issuer()
must("device init t --trust iss/trust.json")
truck = start(f"device run t --trust iss/trust.json {link()} --api {api}")
publish(build(DOOR), "door")
first = opa("door")
need(until(is_open, 30), "OPA did not load the bundle")
must("issuer retire iss door --urgent")
need(until(lambda: not ask("permits"), 30), "OPA did not unload the class")
until(lambda: False, 2), stop(first), truck.send_signal(signal.SIGSTOP)
ports, engines = [port() for _ in range(3 if CONTROL else 4)], []
for rigs.opa.at in ports:
    engines.append(opa("door"))
    need(get(rigs.opa.at, "/v1/data/permits", method="PUT", body='["own"]')[0] == 204, "OPA refused the data")
    until(lambda: False, 1), engines[-1].send_signal(signal.SIGSTOP)
truck.send_signal(signal.SIGCONT), until(lambda: False, 2)
for engine in engines:
    engine.send_signal(signal.SIGCONT)
permits = lambda: [ask("permits") for rigs.opa.at in ports]
done(not until(lambda: None in permits(), 15), f"data.permits is {permits()}")
