"""An issuer's clock is a year fast for one addition, and is then set right. A service makes three urgent additions a day, with a quota of five.
Right: each is urgent, since the quota is for any 24 hours. With --control the clock is never fast."""

import http.client
import json

from rigs.bucket import CONTROL, done, link, must, need, start, stop, until, write

DAY = 86_400


def put(id):
    connection = http.client.HTTPConnection("127.0.0.1", 7402, timeout=60)
    try:
        connection.request("PUT", f"/lists/cards/{id}", headers={"Authorization": f"Bearer {token}"})
        return json.load(connection.getresponse())
    except ConnectionError:
        return None


def day(clock, ids):
    daemon, replies = start(f"issuer run A {link(7001)} --write-api 7402 --write-tokens tokens", clock), []
    for id in ids:
        got = []
        need(until(lambda: got or ((reply := put(id)) and not got.append(reply)), 60) and "pace" in got[0], f"no receipt: {got}")
        replies.append(got[0]["pace"])
    stop(daemon)
    return replies


must("issuer init A --stamp-bits 8"), must(f"list init A cards {write('1')}")
token = must("list token tokens fraud --add cards --urgent-per-day 5").stdout.strip()
day(0 if CONTROL else 365 * DAY, ["first"])
paces = [day(2 * n * DAY, [f"{n}-{k}" for k in range(3)]) for n in range(4)]
done(all(pace == "urgent" for some in paces for pace in some), f"the paces on four days, two days apart: {paces}")
