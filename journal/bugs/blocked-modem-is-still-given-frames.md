# A blocked modem was still given frames

Script: `blocked_modem_is_still_given_frames`.

- **Found by** a model that tested the fixes to links.
- **How it showed.** A modem that could not send gained a routine frame every 30 s, ahead of any later revocation.
- **Cause.** That frame guards against false answers, and went to honest modems too.
- **Fix.** Once a held modem's count grows, only urgent frames pass.
- **Test.** The script, and `a_modem_that_cannot_send_...` in `link/backlog.rs`.
- **Cost.** Urgent frames still gather, at most one in 30 s. Without `txbuf=off`, a station that answers with growing counts can stop routine frames.
