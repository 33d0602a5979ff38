# One class's payload held up all the others

Scripts: `outage_export_fails_on_other_class`, `one_unreadable_object_stops_all_classes`, `urgent_waits_for_routine_download`.

- **Found by** a model that tested the issuer.
- **How it showed.** An export in an outage failed for a class that was not cached. One refused object stopped the daemon's every
  class. A revocation waited 127 s for another class's download.
- **Cause.** `pack` read all classes in turn on one thread, and stopped at the first failure.
- **Fix.** A failure withholds only its class. The daemon fetches payloads side by side, and goes on polling. `export` writes what
  it can, and names the rest.
- **Test.** `an_export_without_the_store_...` and `a_payload_that_fails_or_is_slow_...` in `losses.rs`.
- **Cost.** A download of over 200 ms is noticed at the next poll, up to 200 ms after it ends.
