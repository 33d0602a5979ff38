# Devices ignored `--unheard` after format 2 had leapt a century

Script: `unheard_refused_after_earlier_unheard`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** A revocation after a second restore was acknowledged, and no device took it.
- **Cause.** Format 2's `--unheard` signed a century ahead, and the backup was older than that.
- **Fix.** `--unheard` is refused while the class's newest known release is one that format 2 signed in this epoch. The message asks for a
  rotation, or for `--urgent` if that program never leapt. Leaping again would bring the fault back for the next backup.
- **Test.** The script, and `tests/fixture.rs`.
- **Cost.** One more step for such a backup. One that lists no release of the class shows nothing, and is not refused.
