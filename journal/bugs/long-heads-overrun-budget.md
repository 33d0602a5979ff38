# Padded heads overran a budget

Script: `long_heads_overrun_budget`.

- **Found by** a model that tested mirrors.
- **How it showed.** A mirror padded each head to 64,000 bytes, and a truck passed its budget of 100 kB within a minute.
- **Cause.** Upkeep paid for a poll and its usual answer. The rest became a debt, which held no poll back.
- **Fix.** With a budget, reading stops 1,000 bytes after the known fields, and the next connection has a narrow window. A head can also be long in its known fields.
  So reading stops too at what the last 24 hours leave beside the reserves, and no poll goes while that is nothing and [answers have put the link in debt](any-debt-stopped-a-mirrors-polls.md).
- **Test.** The script, which now carries 34 kB, and `answers_that_are_as_long_as_they_may_be_keep_to_the_budget`.
- **Cost.** A mirror that has cost 86% of a budget in this way is not polled until the debt shrinks or those hours have passed. The reserves are left for a revocation that is known already.
