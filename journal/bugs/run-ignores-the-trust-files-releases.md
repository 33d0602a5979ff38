# `run` without `init` ignored the releases in `trust.json`

- **Scripts:** None.
- **Found by:** A model that read the code.
- **How it showed:** A device that had never been enrolled accepted a release older than its trust file's, and waited to activate it.
- **Cause:** Only enrolment read them.
- **Fix:** A store that opens without a floor takes them as minimums.
- **Test:** `a_truck_that_runs_without_init_refuses_what_is_older_than_its_trust_file`, and one of the store's.
- **Cost:** None known.
