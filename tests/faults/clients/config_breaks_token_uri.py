"""Right: a key of the config file means what its flag means. `--key` takes a PKCS#11 URI (docs/keys.md), so `key = "pkcs11:..."` must sign a
rotation with a root key in a token. Nor may the URI's PIN be printed. The control gives the same URI on the command line. It needs SoftHSM.
Usage: config_breaks_token_uri.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import json
import os
import subprocess

from rigs.tokens import make_token
from rigs.wires import BIN, CONTROL, done, run

PIN = "73915824"
os.mkdir("etc")
public = run(f"issuer keygen root.key --token {make_token(PIN)}&pin-value={PIN}").strip()
with open("root.key") as file:
    uri = json.load(file)["uri"] + f"&pin-value={PIN}"
os.environ["DRIFTCAST_PIN"] = PIN
run(f"issuer init iss --stamp-bits 8 --root-key {public}")
run("issuer sign iss/next-root --key root.key")
run("issuer accept iss iss/next-root")
with open("etc/issuer.toml", "w") as file:
    file.write('issuer = "../iss"\n' + ("" if CONTROL else f'key = "{uri}"\n'))
line = [BIN, "issuer", "rotate", "--config", "etc/issuer.toml", *(["--key", uri] if CONTROL else [])]
result = subprocess.run(line, capture_output=True, text=True, timeout=120, check=False)
said = (result.stdout + result.stderr).strip()
done(result.returncode == 0 and PIN not in said, f"exit {result.returncode}, PIN printed: {PIN in said}; {said.splitlines()[-1][:60]}...{said[-70:]!r}")
