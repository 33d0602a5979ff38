# A device that knew its policy was out of force looked healthy

- **Found by** models that tried other systems' faults on the real programs.
- **How it showed.** A revoked badge opened the door while `--max-age` exited with 0. In one run OPA refused the revocation, for roots that
  overlapped another class's. In another the revocation had no room. In a third it was a delta bundle, which the truck skipped.
- **Cause.** The verdict listed a few bad states and passed the rest, and OPA's ETag was read only for retirements.
- **Fix.** It now fails for any newer version that has an obstacle, and for any urgent one that is not yet active. It also fails while
  [OPA is behind](../opa-retirements.md#when-opa-is-behind). `publish` refuses a delta.
- **Tried.** Failing for every newer version would make `TIME` meaningless, since each routine download would fail it.
- **Test.** `max_age_fails_while_a_newer_version_has_no_room_...`, `the_text_shows_the_active_version_...` and
  `a_device_is_not_healthy_while_opa_refuses_the_active_bundle` in the program's tests, and those of `services/api/opa/dialogue`.
- **Cost.** `--max-age` fails while a large revocation is on its way. The manual's alert waits ten minutes.
