# A key that was revoked long ago alarms a rebuilt issuer

Script: `long_revoked_key_alarms_rebuilt_issuer`.

- **Found by** a model that tested the fixes for stolen keys.
- **How it showed.** An issuer was rebuilt after a revocation. The revoked key made up a class, and `issuer status` failed with "Publish it again".
- **Cause.** Only the state said which roots were revocations. Neither a root nor a trust file did, so the rebuilt issuer took the class
  for one that it had forgotten.
- **Fix.** The trust file lists the epochs that began with a revocation, and an issuer takes them in. The list is not signed. A false entry
  can only make the issuer distrust keys that are replaced already. Ignoring every replaced key would strand classes that it really has forgotten.
- **Test.** `an_issuer_that_is_rebuilt_from_its_trust_file_...` in the issuer's `tests/issuer/thefts`, and the script.
- **Cost.** One more field in `TrustFile`. Earlier programs skip it in the file.
- **Limit.** A trust file from before the revocation cannot show it. The issuer then reports the class, which is the safe side.
