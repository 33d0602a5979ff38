# A modem that started late was never paced

Script: `late_modem_is_never_asked_again`.

- **Found by** a model that tested the connectors.
- **How it showed.** A modem that took 8 s to boot was fed at six times its air rate for good, and a revocation waited over ten
  minutes behind its queue.
- **Cause.** After three unanswered `TXBUF:` queries the link never asked again, and a serial port does not close when its modem
  restarts.
- **Fix.** Such a modem is asked again every 16 frames, without waiting for an answer.
- **Test.** `a_modem_that_starts_late_or_restarts_...` in `link/backlog.rs`.
- **Cost.** 9 bytes on the serial line for every 16 frames.
