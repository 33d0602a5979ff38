# A moment of full disk costs a contact seconds (open)

Test: `a_moment_of_full_disk_costs_a_contact_seconds`.

- **Found by** the explorer, with seed 12000016.
- **How it showed.** At 3f2bd40 a device lacked a release 3.4 s into a meeting.
- **Likely cause.** Work that the store refused waits for `RETRY_US`, which is 2 s, however soon the room returns. The run was not traced.
- **The seed no longer shows it.** That is no proof of a fix: the wait is still there, and any change of timing deals the seeds afresh.
- **Not built: a shorter wait.** A disk that stays full would be written to more often. A wait that starts short and grows needs its own state in the
  journal, in finishing a payload and in activation.
