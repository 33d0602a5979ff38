# Pages of the log were lost in silence

Scripts: `lost_log_page_goes_unnoticed`, `restore_drops_revocation_from_log`.

- **Found by** a model that tested the issuer, and a model that tested the operator's tools.
- **How it showed.** After a lifecycle rule or a restore, half of the log was gone, a revocation with it, and every command exited
  with 0 and no warning.
- **Cause.** A page that could not be read was taken for empty. Nothing put pages back, and the floor had none.
- **Fix.** The floor keeps each page. `mend` gives a page to every replica that lacks it, and `log`, `status` and the daemon warn
  of one that none has.
- **Test.** The first two in `driftcast-issuer/tests/losses.rs`. `a_damaged_page_of_the_log_...` in `recovery.rs` now has to
  damage both copies to lose a page.
- **Cost.** The floor grows with the log. One more LIST an hour.
