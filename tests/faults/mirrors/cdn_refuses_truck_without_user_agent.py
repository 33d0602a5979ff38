"""A mirror is behind a firewall that refuses requests with no User-Agent, as the stock rules of common CDNs do.

The truck sends none and has no way to, so it gets only 403, while any other client can read the mirror.
It is right to get the revocation. `--control` leaves the rule out.
"""

import urllib.request

from rigs.certificates import nginx, problems
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, read, until

fleet(), publish("list", b"deny 17", "--urgent"), issuer(more="--mirror mirror")
rule = "" if CONTROL else 'if ($http_user_agent = "") { return 403; }'
nginx(8080, f"server {{ listen 127.0.0.1:8080; root .; {rule} }}")
need(until(lambda: read("mirror/head"), 60), "no mirror was written")
other = urllib.request.build_opener(urllib.request.ProxyHandler({}))
need(other.open("http://127.0.0.1:8080/mirror/head").status == 200, "another client cannot read the mirror")
device("truck", "http://127.0.0.1:8080/mirror?poll=1s")
ok = until(lambda: has("truck", "list", b"deny 17"), 30)
done(ok, "the revocation came" if ok else f"nothing came in 30 polls: {problems('truck')}")
