# A reload left a waiting class in OPA

Script: `reload_leaves_a_waiting_class_in_opa`.

- **Found by** a model that tested a device's clients.
- **How it showed.** A truck without its floor dropped a class. OPA went on enforcing it, and `--max-age` passed.
- **Cause.** The dropped classes were worked out only at a start.
- **Fix.** A start and a reload call the same `Running::configure`.
- **Test.** The script.
- **Cost.** None is known. It was not timed.
