# A daemon could not start beside an export

- **Found by** the record of clients, by chance. The script is `issuer_cannot_start_beside_an_export`.
- **How it showed.** `issuer run` exited, and said to stop another process.
- **Cause.** With no daemon, `issuer export` opens the relay's store itself, and a daemon gave up at once on a locked store. We had mended [the same race](import-fails-beside-a-starting-daemon.md) in one direction and one command.
- **Fix.** All three places that open a store now share one wait of 5 s, and ask for a daemon before each try. A second daemon is still refused at once.
- **What is left.** A daemon that starts during an import of over 5 s still fails, and relies on its service manager to start it again.
