# The bucket's time limits were wrong in both directions

Scripts: `six_second_answers_count_as_outage`, `unanswered_listing_holds_commands`, `slow_link_daemon_never_reads_catalog`.

- **Found by** a model that tested the issuer.
- **How it showed.** Answers of 6 s were an outage, an unanswered listing took 85 s, and a daemon at 36 kbit/s never read the
  catalog.
- **Cause.** Two tries had 5 s each. A listing's limit was that of its whole transfer. Three threads each downloaded the catalog,
  and each limit assumed the whole line.
- **Fix.** An answer has 10 s, with a second try beside the first after 5. A daemon's threads read the catalog in turn, so one
  download serves all. A transfer's limit counts its share of the line, and a download fails after 15 s without a byte.
- **Test.** The scripts.
- **Cost.** A read that takes over 5 s is sent twice.
