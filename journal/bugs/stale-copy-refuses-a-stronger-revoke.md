# A stale copy refuses a stronger revocation

Script: `stale_copy_refuses_a_stronger_revoke`.

- **Found by** a model that tested waiting revocations of keys.
- **How it showed.** `accept` says that the signed root would cancel a revocation. The root key's note then refuses to sign the one that it names.
- **Cause.** `waiting::check_signed` took `waiting-revocation` for the last that was asked, but `save` wrote it second, and earlier releases leave it as it is.
- **Fix.** `next-root` counts as the later one if its epoch is higher, or if it does more and is not dated earlier. `save` first removes a copy that only repeats `next-root`, so a kill leaves none stale.
- **Test.** The script. No test kills `revoke` between its writes.
- **Cost.** An earlier release's second revocation with the same flags is still refused until the copy is deleted. Only dates could tell it from an older one that was carried back, whose keys may be stolen, and clocks step back.
