"""Services add ids at machine B, which is suspected of a leak. A revokes the keys, and B is then wiped, as the runbook's reader would do.
Right: A's list has every id that B acknowledged with 200, which means that the bucket has it. With --control A only rotates."""

import glob
import http.client
import threading
import time

from rigs.bucket import CONTROL, done, init, join, link, must, need, run, start, until, write

saved, is_on = [], True


def add(pace):
    for n in range(10**9):
        connection = http.client.HTTPConnection("127.0.0.1", 7402, timeout=60)
        try:
            connection.request("PUT", f"/lists/cards/{pace}{n}?pace={pace}", headers={"Authorization": f"Bearer {token}"})
            if connection.getresponse().status == 200:
                saved.append(f"{pace}{n}")
        except (OSError, http.client.HTTPException):
            time.sleep(0.1)
        if not is_on:
            return


init(), join("B")
must(f"list init A cards {write('1')}"), must("issuer status B")
token = must("list token tokens fraud --add cards").stdout.strip()
start(f"issuer run A {link(7000)}")
b = start(f"issuer run B {link(7001)} --write-api 7402 --write-tokens tokens")
writers = [threading.Thread(target=add, args=[pace]) for pace in ("urgent", "routine")]
[one.start() for one in writers]
has_begun = until(lambda: len(saved) > 20, 60)
changed = run(f"issuer {'rotate' if CONTROL else 'revoke'} A --key {glob.glob('A/keys/root-*.key')[0]} --unheard")
time.sleep(3)
b.kill(), b.wait()
is_on = False
[one.join() for one in writers]
need(has_begun and (changed.returncode == 0 or "the keys have changed" in changed.stderr), changed.stderr)
lost = sorted(set(saved) - set(must("list export A cards").stdout.split()))
done(not lost, f"{len(lost)} of {len(saved)} acknowledged ids are lost: {lost[:4]}; status {run('issuer status A').stderr[-300:]}")
