# A paused job blocked every revocation, and the error blamed the daemon

Script: `paused_job_blocks_every_revocation`.

- **Found by** a model that tested the known issues.
- **How it showed.** A routine `publish` was stopped while it held the directory's lock. A revocation failed after 40 s, and pointed at a daemon that was not running.
- **Cause.** The error guessed at the holder.
- **Fix.** It gives the id of the process to resume or end. Taking the lock over was rejected: a rename cannot be made conditional, so a holder that woke would write over the revocation.
- **Test.** The script.
- **Cost.** The revocation still waits 40 s, and needs the operator. A holder in another container cannot be named.
