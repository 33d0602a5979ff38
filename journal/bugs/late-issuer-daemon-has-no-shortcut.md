# An issuer's daemon that started late had no shortcut

Script: `late_issuer_daemon_has_no_shortcut`.

- **Found by** a model that fixed mirrors.
- **How it showed.** A revocation and a broken successor were published while the daemon was off. No outlet of its gave the revocation.
- **Cause.** Only `issuer export` looked for the shortcut. The daemon handed its relay the newest release alone.
- **Fix.** Both pack by one function, which puts the shortcut first unless the relay has been handed that revocation.
- **Test.** The script.
- **Cost.** A machine with an empty cache downloads the shortcut's steps before the class's newest release.
- **What failed.** That alone did not help. The relay stored the small successor first, and then dropped the shortcut that it was still
  storing. It now waits for that.
