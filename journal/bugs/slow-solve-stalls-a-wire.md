# A slow solve that failed stalled a wire

- **Found by** a model that fixed the clients' bugs, from a test that failed now and then on a loaded machine.
- **How it showed.** A relay had one failed solve of a 4-byte payload, and asked for nothing more in over 100 s.
- **Cause.** A report that went out during the solve needed nothing, and put the next one off for minutes. The failure left the
  needs as they were at the last change, so nothing prompted another.
- **Fix.** A need that appears prompts a report.
- **Tried.** The first guess was the issuer's start. 866 fresh starts did not show it.
- **Test.** `driftcast-core/tests/core/wires/slow_solves.rs`.
- **Cost.** None.
