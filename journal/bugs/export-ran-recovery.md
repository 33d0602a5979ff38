# An export withdrew bundles

Script: `export_from_card_deletes_its_bundles`.

- **Found by** a model that tested the clients.
- **How it showed.** On a card without its floor, `device export` emptied `active/`, made a floor, and exited with 0.
- **Cause.** It stood in for the daemon, and so ran recovery.
- **Fix.** It only reads, and takes no lock. An import into a stopped device refuses if the floor is out of sight.
- **Test.** `an_export_from_a_card_...` in `driftcast/tests/places.rs`.
- **Cost.** A device whose floor is really lost must be started once before an import.
