# The steps for a lost bucket failed beside the daemon

Script: `lost_bucket_runbook_fails_beside_daemon`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** The steps are for a machine that runs `issuer run`, and the first, `issuer move`, said to stop that.
- **Cause.** `move` refused every daemon, although one that has the same address can go on.
- **Fix.** It refuses only if the address changes, or with `--without-store`. The steps say to stop and start the daemon in that case.
- **Test.** The script, and the case `bucket-lost` of `runbooks_against_a_stolen_key`, whose daemon then delivers.
