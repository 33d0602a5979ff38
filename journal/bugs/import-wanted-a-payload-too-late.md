# An import wanted a payload after it had let go of the file

- **Scripts:** `import_does_not_mend_unnoticed_damage`, `import_drops_payload_that_it_evicted`
- **Found by:** A model that tested the clients.
- **How it showed:** An import failed with "the file does not hold all of its bundle", and a second one succeeded: when the daemon had not
  yet noticed damage, and when three classes only just fitted the cap.
- **Cause:** The node tries each offered payload once, and forgets the offer when it has no work. Damage was found only afterwards, by the
  command's own look at the disk. For the cap, the tester read that a payload is taken, evicted by a later plan and wanted again; that order
  was not traced.
- **Fix:** While a class that the file brings is still wanted, the command has the daemon scrub, and offers the file again. It stops when a
  pass gains no class. To scrub first was rejected, since every revocation would wait for all files to be hashed. So was keeping the offers
  in the node, where "once" is what bounds taking and evicting.
- **Test:** `crates/driftcast/tests/services/imports.rs`: `damage_that_the_daemon_has_not_noticed_is_mended` and
  `classes_that_only_just_fit_together_are_all_taken`.
- **Cost:** An import that fails for want of room or of a payload takes a scrub and a second pass. `Handle::import` still makes one pass.
