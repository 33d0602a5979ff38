# Finding private keys in a bundle, and keeping the issuer's own

## The guard

**Problem.** `publish` refused only Driftcast's own key files, and sent `ca.key` to every truck.

| Option | Why not |
|---|---|
| Look for `PRIVATE KEY` | It misses DER, PKCS#12 and JWK, and refuses a policy that forbids that text. |
| Parse the file as each key format, and each archive with its library | It misses a key inside JSON, YAML or an archive format that we lack. |
| **Carve**: match each key's structure anywhere, and unpack each compressed stream or run of base64 anywhere | Chosen. tar, cpio and ar need no code. |

The options were weighed, and only the last was built. Its tests use 42 files with keys and 21 without, all from the real
tools. The first pattern for PKCS#8 was "version 0 or 1, then an RSA algorithm". Debian's CA bundle failed it: so starts a
certificate whose serial is 1, and any version 2 CRL. The pattern now needs the enclosing sequence and a *key's* algorithm.

Of 39,890 files that it was not tuned to (Go's source, Debian's programs and documents), it refused 17. Ten are Go's test
data and tests. Of the others, six are source, documents or programs with a sample key, and `softhsm2-util` is probably a false
alarm.

A file that cannot be searched within the limits is refused, not passed. Passing would make a large archive the way round
the guard, by accident.

## Keys

- **A token is opened for each signature.** A session that is kept needs code for every way that it can die. Signatures are
  a few a minute. The one thing kept is a refused PIN, so that a daemon does not lock the token by trying it again.
- **Each key has a file that shows its public half**, also when the secret is in a token. So listing keys, `status`,
  backups and rotation work as before, and need no secret.
- **Encrypted PKCS#8, not age.** OpenSSL reads it, and can make it. It hides the public key, so a `PUBLIC KEY` block follows
  in the same file. OpenSSL limits scrypt to 32 MB, so the cost is 16 MiB with five passes.
- **A rotation keeps the old keys' custody.** Otherwise a forgotten flag, in the hurry of a theft, would put the new keys in
  plain files.
