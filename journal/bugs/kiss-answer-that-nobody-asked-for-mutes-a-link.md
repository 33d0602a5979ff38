# A false answer muted a KISS link

Script: `kiss_answer_that_nobody_asked_for_mutes_a_link`.

- **Found by** a model that tested links.
- **How it showed.** On a line that passes KISS bytes as they are, `TXBUF:99999` once a second kept a revocation back, even with `txbuf=off`.
- **Cause.** An answer counted without a query, and a modem that was behind was waited for without end.
- **Fix.** An answer counts only while a query is open. Another station can answer that too, so a modem that is behind is still given a frame every 30 s.
- **Test.** The script, and `false_answers_are_ignored_...` in `link/backlog.rs`.
- **Cost.** A modem that really cannot send gathers two frames a minute. Without `txbuf=off`, such a line can still be slowed to that rate.
