"""A class's OPA bundle has no roots. The next one names roots, in a file that a tar's sparse record renames to `.manifest`, as OPA reads it.
Right: `publish` refuses it, as it does any bundle that gives such a class roots. With --control the file has that name plainly."""

import io
import json
import shutil
import subprocess
import tarfile

from rigs.approvers import attempt
from rigs.wires import CONTROL, done, fleet, need, run

DATA, ROOTS = ("data.json", b'{"permits": ["b17"]}', {}), b'{"roots": ["permits"]}'
SPARSE = {"major": 0, "minor": 1, "name": ".manifest", "size": len(ROOTS), "numblocks": 1, "map": f"0,{len(ROOTS)}"}


def build(*files):
    with tarfile.open("bundle.tar.gz", "w:gz") as tar:
        for name, content, sparse in files:
            info = tarfile.TarInfo(name)
            info.size, info.pax_headers = len(content), {f"GNU.sparse.{key}": str(value) for key, value in sparse.items()}
            tar.addfile(info, io.BytesIO(content))


need(shutil.which("opa"), "opa is needed")
fleet(), build(DATA), run("issuer publish iss policy bundle.tar.gz")
build(DATA, (".manifest", ROOTS, {}) if CONTROL else ("notes.txt", ROOTS, SPARSE))
seen = subprocess.run("opa inspect --format json bundle.tar.gz".split(), capture_output=True, check=True)
need(json.loads(seen.stdout)["manifest"].get("roots") == ["permits"], "OPA sees no roots")
r = attempt("issuer publish iss policy bundle.tar.gz")
done(r.returncode == 1, f"OPA sees new roots, and publish exits with {r.returncode}: {r.stderr[:100]!r}")
