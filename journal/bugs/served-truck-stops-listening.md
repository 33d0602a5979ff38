# A reader of `--serve` stopped listening

Script: `served_truck_stops_listening`.

- **Found by** a model that tested the whole system.
- **How it showed.** After five to seven small changes, a revocation took about a minute, and status named no problem.
- **Cause.** An honest mirror writes heads that only lose a payload. Each cost the reader a whole `poll`, as a liar's would, and news never paid that back.
- **Fix.** Each verified release that replaces another earns four such heads.
- **Test.** The script. `a_head_that_changes_without_end_is_polled_no_faster` still holds.
- **Cost.** A lying mirror can cause four more polls for each genuine release.
- **Not chosen.** To wake no reader for such a head. That would leave earlier servers as they are.
