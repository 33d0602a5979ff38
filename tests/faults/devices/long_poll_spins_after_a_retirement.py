"""A program other than OPA follows a class with long polls, and keeps its last ETag when the class is retired.

It must go on getting 404, but not so fast that it spins. `--control` drops the ETag.
"""

import hashlib
import time

from rigs.services import CONTROL, active, done, get, issuer, must, need, port, publish, start, until

link, api, answers = issuer(), port(), []
must("device init t --trust iss/trust.json")
publish("allow 17\n")
start(f"device run t --trust iss/trust.json --api {api} {link()}")
need(until(lambda: get(api, "/bundles/rev")[0] == 200, 30), "no bundle")
headers = {"Prefer": "wait=2"} if CONTROL else {"If-None-Match": f'"{hashlib.sha256(active()).hexdigest()}"', "Prefer": "wait=3600"}
must("issuer retire iss rev --urgent")
need(until(lambda: get(api, "/bundles/rev")[0] == 404, 30), "the truck did not hear")
began = time.time()
while time.time() < began + 5:
    answers.append(get(api, "/bundles/rev", headers)[0])
done(set(answers) == {404} and len(answers) <= 10, f"in 5 s it got {len(answers)} answers: {set(answers)}")
