# A crash took the next revocation's share of a spent budget

Script: `crash_takes_next_revocations_share`.

- **Found by** a model that checked a record under load.
- **How it showed.** A beam had spent the shares of four revocations, and its gateway was killed. A fifth, of a few bytes, was not sent at
  all.
- **Cause.** The reserve's spending is saved ahead, and was so even when nothing was left to spend. A start then found it in debt by more
  than the new share.
- **Fix.** It is saved no further ahead than what it holds. The rest of that lead stays with the general bucket.
- **Test.** The script, which failed before.
- **Cost.** After a crash, ordinary data waits for what the reserve was spared.
