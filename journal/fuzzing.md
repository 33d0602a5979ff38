# Fuzzing the parsers

The checks in `fuzz/checks` run in CI on 300 random inputs each. Those do not follow coverage, so each target also ran under libFuzzer before release 0.3.0, with the options of `fuzz/run.sh`: 512 MB and inputs of up to 1,024 bytes.
Each had three minutes on one core of a busy machine, and started with no corpus. None failed.

| Inputs tried | Targets |
|---|---|
| 2.5 to 7.5 million | `cookies`, `links`, `opa_bundles`, `write_api` |
| 92,000 to 303,000 | `approvals`, `coverage`, `device_keys`, `lists`, `trails` |
| 11,000 to 44,000 | `capsules`, `gateway`, `mirrors`, `patches`, `receiver`, `rollouts`, `statements`, `wrappers` |
| 1,600 to 8,900 | `device_files`, `fountains`, `frames`, `issuer_files`, `list_logs`, `parcels` |

The last two rows say little, since a few thousand inputs hardly let coverage guide the search. They need hours.

## The write API

Its target calls the readers of a path, a query, a body and a state's tag. Beyond not panicking, an id that is escaped in a path or in JSON must come out as it went in, or be refused as that id is refused anywhere else.
Sending each input to a running server would also have tried hyper and the tokens. We did not build that, since every accepted change waits for a sync, and HTTP itself is the library's work.
