# Lost symbols of a revocation waited behind a routine bundle

Script: `lost_symbols_wait_behind_routine`.

- **Found by** a model that checked a record of a fleet under load.
- **How it showed.** At 4 kbit/s, 10% loss and a round trip of 20 s, 12 of 20 trucks lacked a 20 KB revocation after ten minutes.
- **Cause.** A symbol of any payload put the wire's one report timer off, and cleared its count of fruitless rounds.
- **Fix.** While the best payload is urgent, lesser symbols do neither past that payload's own deadline, which backs off.
- **Test.** `lost_symbols_of_a_revocation_...` in `driftcast-core/tests/core/wires/mod.rs`.
- **Cost.** A few more reports while a peer sends one payload and lacks an urgent one.
