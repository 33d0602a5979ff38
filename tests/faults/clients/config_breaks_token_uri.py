"""Right: a key of the config file means what its flag means. `--key` takes a PKCS#11 URI (docs/keys.md), so `key = "pkcs11:..."` must sign a
rotation with a root key in a token. Nor may the URI's PIN be printed. The control gives the same URI on the command line. It needs SoftHSM.
Usage: config_breaks_token_uri.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import glob
import json
import os
import shutil
import subprocess

from rigs.wires import BIN, CONTROL, done, need, run

MODULE, PIN = glob.glob("/usr/lib*/softhsm/libsofthsm2.so"), "73915824"
need(MODULE and shutil.which("softhsm2-util"), "SoftHSM is missing")
os.mkdir("tokens")
os.mkdir("etc")
with open("softhsm.conf", "w") as file:
    file.write(f"directories.tokendir={os.path.abspath('tokens')}\n")
os.environ["SOFTHSM2_CONF"] = os.path.abspath("softhsm.conf")
subprocess.run(f"softhsm2-util --init-token --free --label fleet --pin {PIN} --so-pin {PIN}".split(), check=True, capture_output=True)
public = run(f"issuer keygen root.key --token pkcs11:token=fleet?module-path={MODULE[0]}&pin-value={PIN}").strip()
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
