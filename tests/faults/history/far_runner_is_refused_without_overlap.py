"""Right: no publication is refused without cause; an urgent one fails only if an urgent one changed the class since it began.
A revokes and exits. Only then does a runner revoke, whose round trip to the bucket is a steady 600 ms, as over a satellite. There is no
fault. Four times. With --control the round trip is 20 ms."""

import http.server
import time

from rigs.bucket import CONTROL, done, init, join, last, link, publish, rules, run, start, write

init()
start(f"issuer run A {link(7001)}")
runner = join("runner", ["release"])
one_way, end_headers = lambda *_: time.sleep(0.01 if CONTROL else 0.3), http.server.BaseHTTPRequestHandler.end_headers


def late_answer(handler):  # the answer travels after its Date was written
    if runner.env["AWS_ENDPOINT_URL"].endswith(f":{handler.server.server_port}"):
        one_way()
    end_headers(handler)


runner.rule, http.server.BaseHTTPRequestHandler.end_headers = one_way, late_answer
refused, denied = [], []
for n in range(15):  # an ordinary burst, by which A learns the tick of the bucket's clock
    publish("A", f"map {n}", cls="maps")
for n in range(4):
    denied += [f"DENY {n}", f"DENY more {n}"]
    path = write(rules(*denied))
    publish("A", rules(*denied[:-1]), "--urgent")
    job = run(f"issuer publish runner rev {path} --urgent")
    refused += [last(job)] * bool(job.returncode)
    time.sleep(1.13)
done(not refused, f"{len(refused)} of 4 revocations were refused {refused[:1]}")
