"""Right: no message prints a PIN.

A PKCS#11 URI separates its path with `;` and its query with `&`. The operator uses `;` in both. With --control the separator is right.
The module does not exist, so that both runs print an error.
Usage: pin_printed_after_wrong_separator.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

from rigs.offices import CONTROL, done, must, run

must("issuer init A --stamp-bits 8")
uri = "pkcs11:token=fleet;object=root?module-path=/nonexistent/module.so" + ("&" if CONTROL else ";") + "pin-value=987654"
said = [run(line).stderr.strip() for line in (f"issuer rotate A --key {uri}", f"issuer keygen k.key --token {uri}")]
done(not any("987654" in it for it in said), said[0])
