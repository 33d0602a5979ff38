"""Mirrors have many kinds of certificate, as OpenSSL's commands make them. Some are sound, and some must be refused.

It is right for a truck to get a revocation from just those that curl accepts. `--control` has only the plainest of each sort.
"""

import subprocess

from rigs.certificates import nginx, problems
from rigs.gateways import name_gateways
from rigs.wires import CONTROL, DIR, device, done, fleet, has, issuer, need, publish, read, until

P256, P384, P521 = (f"ec -pkeyopt ec_paramgen_curve:P-{bits}" for bits in (256, 384, 521))
PSS = "rsa-pss -pkeyopt rsa_keygen_bits:2048"
BOUND_PSS = f"{PSS} -pkeyopt rsa_pss_keygen_md:sha256 -pkeyopt rsa_pss_keygen_mgf1_md:sha256 -pkeyopt rsa_pss_keygen_saltlen:32"
NO_AUTHORITY, NAMED = "-addext basicConstraints=CA:FALSE", "-addext subjectAltName=DNS:localhost"
LEAF, LIMITED = f"{NO_AUTHORITY} {NAMED}", "-addext nameConstraints=critical,permitted;DNS:example.net"
works = lambda line: subprocess.run(line.split(), capture_output=True).returncode == 0


def make(name, key=P256, by=None, more="", host="localhost"):
    """With `more=None` it is of version 1. Its file has the chain, without the root."""
    new = f"openssl req -newkey {key} -nodes -keyout {name}.key -subj /CN={host}"
    signer = f"-days 9 -out {name}.pem" + (f" -CA {by}.pem -CAkey {by}.key" if by else "")
    lines = [f"{new} -out csr", f"openssl x509 -req -in csr {signer}"] if more is None else [f"{new} -x509 {signer} {more}"]
    need(all(map(works, lines)), f"openssl cannot make {name}")
    open(f"{name}.pem", "ab").write(read(f"{by}.pem") if by and by.startswith("sub") else b"")
    return name


def authority(name, key=P256, by=None, more=""):
    return make(name, key, by, more, host=name)


root, limited, sub = authority("root"), authority("limited", more=LIMITED), authority("sub", by="root")
# Each has the file that is trusted, and the protocol.
sound = {make("plain", by=root, more=LEAF): (root, "1.3")}
unsound = {make("stranger", by=authority("other"), more=LEAF): (root, "1.3")}
if not CONTROL:
    sound |= {
        make("p521", P521, authority("sub521", P521, authority("root521", P521, more="-sha512"), "-sha384"), LEAF): ("root521", "1.3"),
        make("p521-old", P521, root, f"{LEAF} -sha512"): (root, "1.2"),
        make("sha512", P384, authority("sub384", P384, root, "-sha512"), f"{LEAF} -sha512"): (root, "1.3"),
        make("pss", PSS, authority("subpss", BOUND_PSS, authority("rootpss", PSS)), LEAF): ("rootpss", "1.3"),
        make("salt", P256, authority("rsa", "rsa:3072"), f"{LEAF} -sha384 -sigopt rsa_padding_mode:pss"): ("rsa", "1.3"),
        make("ed25519", "ed25519", root, LEAF): (root, "1.3"),
        make("version-1", "rsa:2048", root, None): (root, "1.2"),
        make("self-signed"): ("self-signed", "1.3"),
        make("also-authority", by=root, more=NAMED): (root, "1.3"),
        make("subject-only", by=sub, more=NO_AUTHORITY): (root, "1.3"),
        make("pinned", by=root, more=LEAF): ("pinned", "1.3"),
    }
    unsound |= {
        make("other-host", by=root, more=None, host="elsewhere"): (root, "1.3"),
        make("other-names", by=root, more="-addext subjectAltName=DNS:elsewhere"): (root, "1.3"),
        make("false-root", by=make("twin", host=root), more=None): (root, "1.3"),
        make("false-521", by=make("twin521", P521, host="root521"), more=LEAF): ("root521", "1.3"),
        make("false-pss", by=make("twinpss", PSS, host="rootpss"), more=LEAF): ("rootpss", "1.3"),
        make("by-a-leaf", by=make("subleaf", by=root, more=LEAF, host="leaf"), more=None): (root, "1.3"),
        make("for-clients", by=root, more="-addext extendedKeyUsage=clientAuth"): (root, "1.3"),
        make("past-limits", by=limited, more=NO_AUTHORITY, host="gateways.test"): (limited, "1.3"),
    }

fleet(), publish("list", b"deny 17", "--urgent"), issuer(more="--mirror mirror")
ports = {name: 8400 + place for place, name in enumerate(sound | unsound)}
server = "server {{ listen 127.0.0.1:{} ssl; ssl_protocols TLSv{}; ssl_certificate {name}.pem; ssl_certificate_key {name}.key; root {}; }}"
nginx(8400, "".join(server.format(ports[name], tls, f"{DIR}/mirror", name=name) for name, (_, tls) in (sound | unsound).items()))
need(until(lambda: read("mirror/head"), 30), "no mirror was written")
name_gateways("127.0.0.1 localhost")
hosts = {name: "gateways.test" if name == "past-limits" else "localhost" for name in ports}
for name, (trusted, _) in (sound | unsound).items():
    is_taken = works(f"curl -sf --noproxy * --cacert {trusted}.pem https://{hosts[name]}:{ports[name]}/head")
    need(is_taken == (name in sound), f"curl judges {name} otherwise")
    device(name, f"https://{hosts[name]}:{ports[name]}?ca={trusted}.pem")

is_refused = lambda name: not has(name, "list", b"deny 17") and "invalid peer certificate" in str(problems(name))
wrong = lambda: [name for name in sound if not has(name, "list", b"deny 17")] or [name for name in unsound if not is_refused(name)]
until(lambda: not wrong(), 60)
done(not wrong(), f"the trucks that differ from curl say { ({name: problems(name) for name in wrong()}) }")
