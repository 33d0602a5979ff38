# A rotation made a publication beside it fail on a key that it did not need

No script.

- **Found by** `bench/promises.py --bucket`, in one run of 14.
- **How it showed.** `issuer publish --urgent` exited with 1 and "keys/heartbeat-....key: No such file or directory".
- **Cause.** It listed the keys, and the daemon removed a retired one before it was read.
- **Fix.** A key that has gone since it was listed is passed over, as the listing does with one that goes earlier. The issuer's other
  listings already allow for that.
- **Test.** `a_key_that_is_removed_while_...` in `driftcast-issuer/src/keys/mod.rs`.
- **Cost.** None.
