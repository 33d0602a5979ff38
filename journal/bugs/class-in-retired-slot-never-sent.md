# A class that took a retired one's slot was never sent

Script: `issuer_never_sends_class_that_replaced_a_retired_one`.

- **Found by** a model that tested payloads.
- **How it showed.** With 64 classes, the relay refused the new class, and status said `current`.
- **Cause.** Releases were handed over by name, so the new class came before the retirement. The daemon ignored the refusal.
- **Fix.** Retirements go first, and then urgent releases. The daemon logs a refusal, and hands everything over again after 10 s.
- **Test.** `a_class_that_took_the_slot_...` in `losses.rs`.
- **Cost.** A lasting refusal has every payload read again every 10 s.
