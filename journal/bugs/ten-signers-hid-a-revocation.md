# Ten signers hid an eleventh's revocation

Script: `ten_signers_hide_a_revocation`.

- **Found by** a model that tried the known issues on the real programs.
- **How it showed.** A truck gave the revocation up, and its signer's status passed.
- **Cause.** `awareness` had room for eight signers, and folded the rest into `through`, which then covered one that was never heard.
- **Fix.** It has room for all 16 keys of a root. Any more are left out, which can only raise a needless conflict.
- **Test.** The script.
- **Cost.** Up to about 50 more bytes in a release of a class with over eight signers.
