# A killed `init` left two root keys

- **Found by** a model that read the code.
- **How it showed.** An `init` that was cut short and run again left two files `root-*.key`, so the manual's `mv` failed.
- **Cause.** The first run had saved its keys, and nothing else.
- **Fix.** `init` renames such keys to `unlisted-*.key`. It deletes none, since they may be all that is left of another fleet.
- **Test.** `an_init_that_was_cut_short_can_be_finished` in the issuer's `tests/recovery.rs`.
