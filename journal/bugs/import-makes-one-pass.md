# An import left out what a second import took

Scripts: `import_drops_bundles_that_fit`, `import_refuses_class_that_replaced_retired_one`.

- **Found by** models that tested the store and large bundles.
- **How it showed.** Of 16 classes that fitted, 14 became active. At 64 classes, a new one was refused although the same parcel
  retired another.
- **Cause.** The payloads were offered to one plan, which had to reserve room for all at once, and each statement was tried once.
- **Fix.** Payloads stay on offer while other work may free room. A release that lacked a slot is tried again at the end.
- **Test.** In `crates/driftcast-core/tests/core/superseding/room.rs`: `one_import_fills_the_slot_and_the_room_that_it_frees`. The
  second script had ceased to fail before this fix; the test puts the retirement last.
- **Cost.** The parcel stays open until the bundles are active.
