# A rotation on a full disk erased a schedule

Script: `rotation_on_a_full_disk_erases_a_schedule`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** After a restart the truck had forgotten its schedule, and called the old bundle `current`.
- **Cause.** The new root was saved, and the statement that was signed again under it was not.
- **Fix.** See [the pilot with a full disk](full-pilot-forgets-a-halt.md).
- **Cost.** That of [the same fix](full-pilot-forgets-a-halt.md).
