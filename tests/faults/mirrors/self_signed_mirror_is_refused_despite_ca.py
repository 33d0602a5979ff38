"""A mirror has a self-signed certificate from a plain `openssl req -x509`, and the truck's `ca=` names that very file.

OpenSSL marks such a certificate as an authority. curl accepts it, but the truck refuses it, and the manual's advice for that
status is to check the name and add `ca=`. It is right to get the revocation, or to refuse the file at the start.
`--control` makes the certificate with `CA:FALSE`.
"""

import subprocess

from rigs.certificates import certificate, nginx, problems
from rigs.wires import BIN, CONTROL, device, done, fleet, has, issuer, need, publish, read, until

LINK = "https://localhost:8443/mirror?poll=1s&ca=own.pem"
fleet(), publish("list", b"deny 17", "--urgent"), issuer(more="--mirror mirror")
certificate("own") if CONTROL else certificate("own", "")
nginx(8443, "server { listen 127.0.0.1:8443 ssl; ssl_certificate own.pem; ssl_certificate_key own.key; root .; }")
need(until(lambda: read("mirror/head"), 60), "no mirror was written")
curl = "curl -fs --noproxy * --cacert own.pem -o got https://localhost:8443/mirror/head"
need(subprocess.run(curl.split()).returncode == 0, "curl refuses the certificate too")
if subprocess.run([BIN, *f"device check truck --trust trust.json --link {LINK}".split()], capture_output=True).returncode:
    done(not CONTROL, "`device check` refuses the file")
device("truck", LINK)
ok = until(lambda: has("truck", "list", b"deny 17"), 30)
done(ok, "the revocation came" if ok else f"`device check` passed, and nothing came in 30 polls: {problems('truck')}")
