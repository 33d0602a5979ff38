# An unreadable file refilled a budget

Script: `unreadable_budget_file_refills_it`.

- **Found by** a model that tested gateways.
- **How it showed.** Five starts with read errors carried 850,765 bytes in 31 s, where the buckets hold 300,000.
- **Cause.** Any error was taken for an absent file.
- **Fix.** Only an absent or blank file means that nothing was spent. Otherwise the budget starts spent, but for half of its upkeep and reserve, so that a small revocation passes.
- **Test.** The script, which now carries 172,925 bytes, and `a_file_that_is_damaged_or_cannot_be_read_leaves_only_enough_for_a_small_revocation`.
- **Cost.** After one read error, routine data goes only as fast as the budget refills. Each such start can give small revocations and handshakes 4% of the budget again: a truck that cannot know what it has spent must either refuse a revocation or risk that.
