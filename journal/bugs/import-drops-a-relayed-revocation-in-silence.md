# An import dropped a relayed revocation in silence

Script: `import_drops_a_relayed_revocation_in_silence`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** A gateway with a full disk saved none of it, said "only relayed", and exited with 0.
- **Cause.** `import` judged only the classes that the device takes.
- **Fix.** It asks a node on the saved state whether that can pass the urgent version on. It fails if not, and the disk refused a write or the cap has no room for the revocation itself.
- **Test.** The script.
- **Cost.** An import starts one more node on the saved state. That was not timed.
