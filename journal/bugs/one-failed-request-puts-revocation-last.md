# One failed request put a revocation last

Script: `one_failed_request_puts_revocation_last`.

- **Found by** a model that tested mirrors.
- **How it showed.** After one 503, a truck fetched all of a routine bundle of 8 MB before it asked for a revocation again.
- **Cause.** Work was sorted by failures before urgency.
- **Fix.** Of what is due, the urgent goes first. Items that have failed wait for a doubling pause, one for the urgent and one for the rest.
- **Not chosen.** A pause for each item would make an outage cost 64 times as much with 64 classes. One pause for all would let an urgent
  file that never comes starve the others.
- **Test.** The script.
