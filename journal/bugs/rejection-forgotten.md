# A stopped device forgot its rejection

Script: `stopped_device_forgets_its_rejection`.

- **Found by** a model that tested the clients.
- **How it showed.** `--max-age` passed on a class that was `rejected` while the daemon ran.
- **Cause.** An older urgent version's retry replaced the newer version's record.
- **Fix.** The record's version never falls.
- **Test.** The script.
- **Cost.** None.
