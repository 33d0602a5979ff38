# A long poll slept through a retirement

Script: `long_poll_sleeps_through_a_retirement`.

- **Found by** a model that tested a device's clients.
- **How it showed.** A client other than OPA waited out its hour, and enforced the retired bundle meanwhile.
- **Cause.** A removal was news only to OPA.
- **Fix.** It is news to any client that names a bundle, which gets 404 at once.
- **Test.** The script.
- **Cost.** None is known. It was not timed.
