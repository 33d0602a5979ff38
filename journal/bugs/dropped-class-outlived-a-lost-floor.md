# OPA kept a dropped class after the floor was lost

- **Scripts:** `dropped_class_stays_in_opa_after_lost_floor`
- **Found by:** A model that tested the clients.
- **How it showed:** A device lost its floor, and was started with a `--class` that left a class out. OPA got 404 and went on enforcing, the
  hook was not told, and `--max-age` passed.
- **Cause:** Only the floor said that the device had once had the class.
- **Fix:** A class that is not taken also counts as removed if `DATA/opa` or `DATA/hooks` has a record of it. An empty bundle for every
  class that is not taken was rejected: OPA would look ready with a misspelt name.
- **Test:** `crates/driftcast/tests/services/hooks.rs`: `a_hook_and_opa_are_told_of_a_dropped_class_though_the_floor_is_lost`.
- **Cost:** The hook is given version 0.
- **Limit:** If those records are lost with the floor, or only c62db97 ever served the class, nothing says that the device had it.
