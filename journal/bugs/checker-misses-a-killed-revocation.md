# The checker could not trace a refusal to a killed revocation

No script. It is a fault of `bench/promises.py`, and not of the product.

- **Found by** a model that ran that check again and again on a busy machine.
- **How it showed.** `publications_stand` broke on a routine publication that was refused for an urgent version which the record did not have.
- **Cause.** An urgent `publish` was killed just after its commit, and the issuer was then rebuilt from its trust file. That listed the release, so the
  refusal was right. But no reply, log or frame had told the checker its version.
- **Fix.** An unreviewed version that the record lacks may be that of a killed urgent command whose bundle was never seen, if a rebuild came in
  between. A second reader found the first form too wide, since it covered other refusals too.
- **Cost.** In that case the checker does not hold the refusal to the exact version.
