# The API misjudged clients that had closed

Scripts: `half_closed_client_gets_no_reply`, `abandoned_long_polls_lock_the_api`.

- **Found by** a model that tested the clients.
- **How it showed.** A client that closed its sending half got no reply, and departed long polls used up all connections.
- **Cause.** The end of input dropped a request, but was not looked for behind a stray line end.
- **Fix.** Every request is answered. A long poll whose input has ended gives way once half of the connections are taken.
- **Test.** `a_long_poll_that_has_closed_...` in `driftcast/tests/services/`.
- **Cost.** One more descriptor for each connection.
