"""`revoke --remove KEY --dry-run` must tell of the removal, and refuse a key that the root lacks, as the
real command does. `--control` removes no key.
"""

from rigs.offices import CONTROL, done, must, run

key, other = (must(f"issuer keygen {name}.key").stdout.strip() for name in ("maps", "other"))
must("issuer init iss --stamp-bits 8"), must(f"issuer rotate iss --delegate {key}=maps")

said = must("issuer revoke iss --dry-run" + f" --remove {key}" * (not CONTROL)).stdout
is_refused = CONTROL or "lists no key" in run(f"issuer revoke iss --dry-run --remove {other}").stderr
done((key in said) != CONTROL and is_refused, f"the dry run says {said!r}; an unlisted key is refused: {is_refused}")
