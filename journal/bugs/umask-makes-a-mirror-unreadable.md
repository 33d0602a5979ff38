# A strict umask made a mirror unreadable

Script: `umask_makes_a_mirror_unreadable`.

- **How it shows.** Under umask 077 the mirror's files have mode 600. The web server answers 403, and `issuer status` passes.
- **Cause.** The writer asked for mode 644 at creation, which the umask narrows.
- **Fix.** It sets the mode of each file, and of each folder that it makes. A folder that exists keeps its mode, so an operator can still limit who reads the mirror. Parcels keep following the umask, since no other user has to read them.
- **Not chosen.** Failing status, which would leave the revocation undelivered.
- **Test.** The script first looked only at the head, and accepted a failing status. It now requires every file and folder to be readable.
