"""Two services read one list. The first revokes driver 17, and the second then revokes driver 18 in its old copy, with no --if-version.
Right: the second is refused, in each form of list. With --control it edits the present copy, and is taken."""

from rigs.offices import CONTROL, done, must, publish, run

others = "".join(f"rule {n} applies\n" for n in range(20))
FORMS = {
    "lines": lambda ids: "".join(f"deny {n}\n" for n in [1, 2, 3, *ids]),
    "first-entry": lambda ids: "# Revoked drivers\n# One a line\n" + "".join(f"deny {n}\n" for n in ids),
    "first-bare-id": lambda ids: "id\n" + "".join(f"{n}\n" for n in ids),
    "first-of-a-kind": lambda ids: others + "".join(f"deny {n}\n" for n in ids),
    "first-json": lambda ids: '{"name": "drivers", "revoked": %s}' % list(ids),
    "bare-json": lambda ids: str([1, 2, 3, *ids]),
    "rego-set": lambda ids: "package fleet\nimport rego.v1\ndefault allow := false\nrevoked := {%s}\nallow if not input.id in revoked\n" % ", ".join(map(str, [1, 2, 3, *ids])),
    "yaml-flow": lambda ids: "name: drivers\nowner: ops\nregion: north\nrevoked: %s\n" % [1, 2, 3, *ids],
    "yaml-first": lambda ids: "name: drivers\nowner: ops\nrevoked:\n" + "".join(f"  - {n}\n" for n in ids),
    "csv": lambda ids: "id,reason\r\n" + "".join(f"{n},lost\r\n" for n in [1, 2, 3, *ids]),
    "allow-list": lambda ids: "".join(f"allow {n}\n" for n in range(30) if n not in ids),
    "states": lambda ids: "".join(f"driver{n}: {'revoked' if n in ids else 'valid'}\n" for n in range(30)),
}
must("issuer init iss --stamp-bits 1")
taken = []
for name, form in FORMS.items():
    publish("iss", name, form([])), publish("iss", name, form([17]), "--urgent")
    if not publish("iss", name, form([17, 18] if CONTROL else [18]), "--urgent", how=run).returncode:
        taken.append(name)
done(taken == [*FORMS] * CONTROL, f"the second edit is taken in these forms: {taken}")
