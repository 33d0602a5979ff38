# A list's addition now and then had every file hashed

Test: `growth_is_suspect_only_if_no_activation_follows_in_time`.

- **Found by** a profile of twelve urgent additions, in which SHA-256 took 12% of the time.
- **Cause.** The sentry looks at the active files every two seconds and after each event. A list grows a few syncs before its activation is reported, and a look in between took that for tampering.
- **Fix.** A file that has only grown is suspected two seconds later, unless its activation is reported first.
- **Cost of the bug.** About 35 ms each time for a million ids, and more on a device with other large classes. A slower disk met it more often.
