# A key that was revoked long ago alarms a rebuilt issuer

Script: `long_revoked_key_alarms_rebuilt_issuer`, which is expected to fail.

- **Found by** a model that tested the fixes for stolen keys.
- **How it showed.** An issuer was rebuilt after a revocation. The revoked key made up a class, and `issuer status` failed with "Publish it again".
- **Cause.** Only the state says which roots were revocations. Neither a root nor a trust file does, so the rebuilt issuer takes the class
  for one that it has forgotten.
- **Still open.** No fix has been tried. Ignoring every replaced key would strand the classes that it really has forgotten, so the trust
  file or the root would have to carry the revocations.
