# A small receiver forgot a rival revocation that came while it was fetching

Test: `it_doubts_whatever_a_daemon_doubts`, in `driftcast-receiver`. It plays two machines' beams at random to a receiver and a daemon.

- **Found by** a model that tested the receiver.
- **How it showed.** The receiver heard one machine's revocation, then another's with a lower version, and then the first one's symbols. The daemon beside it was disputed, and the receiver healthy.
- **Cause.** The rule for giving up a revocation is shared, but the choice of which statements to put to it is not. The receiver held a lower release only against its floor, and took it for no news while a higher urgent version was missing.
- **Fix.** It holds the release against the one that it is fetching too. A missing revocation no longer hides an overlooked one.
