# A full mirror never removed its leftovers

Script: `full_mirror_never_removes_its_leftovers`.

- **Found by** a model that tested mirrors.
- **How it showed.** Another program filled the mirror's disk. The writer never freed 1.3 MB of unnamed files, and wrote nothing again.
- **Cause.** It removed files only after the writes, each of which failed.
- **Fix.** It removes them first, and a failed removal holds up no write. A quota counts as a full disk.
- **Not chosen.** Removing them before their 15 minutes would bring the revocation sooner, but readers with an older head are promised those
  files. Status fails meanwhile.
- **Test.** The script.
- **Cost.** A round's writes wait for its removals. That was not timed.
- **Test.** The script. It deletes the [reserve](full-mirror-keeps-leftovers-before-a-revocation.md), which would otherwise let it pass without a removal.
