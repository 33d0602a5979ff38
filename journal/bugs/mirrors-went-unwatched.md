# A mirror's troubles went unseen, and a login page spent the budget

- **Found by:** A model that tested the HTTPS link.
- **How it showed:** A login page of 40 kB cost 311 kB in 35 s, and one of 60 kB overran a budget of 8 kB. A damaged payload file stayed damaged. `issuer status` passed
  while a mirror could not be written.
- **Cause:** Each trusted the far end to have what was asked for. The link stopped reading a foreign page, but the kernel had already accepted all of it.
- **Fix:** A small budget limits TCP's window. After a foreign page each connection has a window of about two packets, until a real file has come. A writer reads a
  few files back each minute. `issuer status` asks the daemon about its mirrors.
- **Tests:** The two on login pages in `mirrors/liars.rs`; `damaged_payloads_and_statements_are_written_again`; `issuer_status_fails_while_a_mirror_cannot_be_written`.
- **Not built:** To pause by what a failure cost. At 1 MB a day, one page would silence the link for four hours, long after the truck had left the hotspot.
- **Cost:** One more handshake after a login page. A mirror of 100 MB is read back in about seven hours.
