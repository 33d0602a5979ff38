# One word for one thing

The bucket was also the "store", the issuer's spare was also a "floor", and "seal" had five meanings in the manual and the messages.

| Thing | Its word now | What keeps the old word, and why |
|---|---|---|
| The S3 bucket | bucket, `--without-bucket` | The hidden alias `--without-store`. The metric `issuer_store_ok` and the JSON key `store_failure`, since an alert cannot have an alias. The code's `Store`, which is the directory or the bucket |
| The issuer's second copy | spare, `--spare` | The hidden alias `--floor`. The default path `ISSUER.floor`, since a spare that has moved counts as a restore |
| The word that ends a UDP datagram | seal | |
| An approval that only the issuer can open | encrypted | Names in the code |
| A file with a checksum | checksummed | The module `sealed` |
| A root's last signature | It completes the root | Names in the code |

A config file's keys are the flags' names, and the reader knew only each flag's first name. An alias alone would have broken `floor = ` in an issuer's config, so the reader now takes aliases too.

The checkers and fault scripts still pass the old flags, because they also run 0.2.0. Renaming the code was left out: it would have touched every file of the issuer just before a release, and no user sees it.

## The changelog

It had 16,000 words, most of them one line for each fixed bug. Those are in `bugs/`. What remains for 0.3.0 is about 1,100 words: the steps in order, what can break a script, and what is new.
Two limits were stated only there, and moved to `docs/bucket.md` and `docs/links.md`.
