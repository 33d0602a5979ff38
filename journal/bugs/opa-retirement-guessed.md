# A retirement went by a guess at what OPA had loaded

- **Found by** models that tested the clients, each after the fix before it.
- **Cause.** OPA drops the data of a bundle without roots only for another that claims it. The device cannot see OPA's data, and guessed
  what to claim. Each fix added to the guess.

| How it showed | The fix at the time | Script |
|---|---|---|
| The rules went, and a query on the permits still allowed. | Claim everything if the last bundle offered did. | `retirement_leaves_data_in_opa` |
| After a release that OPA refused, one that added roots, or an upgrade, the data stayed, and once the rules too. | A plain empty bundle first, and then three offers of the claim. | `retirement_after_...`, `retirement_at_upgrade_leaves_data_in_opa` |
| Beside another class OPA refused the claim. | Note each bundle's keys, and claim those. | `data_from_before_upgrade_stays_in_opa` |
| Parsing a string of 40 MB for those keys killed a daemon of 64 MB. | Empty long strings before the parser. | `long_string_in_opa_bundle_kills_small_daemon` |
| An OPA that persisted its bundle and was down kept the data, and then a second one did. | Give the claims at a start, until one OPA had been through them. | `persisting_opa_keeps_retired_data`, `second_persisting_...` |
| The claims removed what a program had put under an old key, or under any key. | None. | `retirement_sweeps_pushed_data` |
| A library's `.manifest` hid the bundle's own, so a class with roots was swept. | None. | the test `manifests_are_read_as_opa_reads_them` |

- **Tried,** to remove the old data when a class gains roots, with OPA 1.17 and a stand-in server, asking every 50 ms while OPA polled each second or two:

  | Served before the successor | Result |
  |---|---|
  | An empty bundle that claims everything | No rules for 35 answers. |
  | A delta that removes the key | The old rules ran without their data for 29 answers, which is unsafe for a list of denials. |
  | The successor with a wider manifest before it, or after it, in one gzip file | OPA read only the first archive. |
  | The successor, repacked without roots | Right in every answer, but the API would no longer give the bytes that the issuer signed. |

- **Fix.** The keys and their sweeps are gone. The issuer [refuses the change of roots](../opa-retirements.md), and signs the class's kind into each release.
- **Test.** The scripts, `upgraded_issuer_forgets_its_opa_bundles`, and `opa.rs` in the tests of the issuer and of the program. The scripts that change
  a class's roots now publish with 3f2bd40. Where old data cannot be told from a program's, they accept an alarm that a restart of OPA ends.
