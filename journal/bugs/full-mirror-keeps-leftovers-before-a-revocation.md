# A full mirror kept a revocation out for 15 minutes

Script: `full_mirror_keeps_leftovers_before_a_revocation`.

- **Found by** a model that tested mirrors.
- **How it showed.** Another program filled the disk, and a revocation waited until the unnamed files had had their 15 minutes.
- **Cause.** The writer had no room that it was free to give.
- **Fix.** It keeps a file of 256 kB, and removes that when a full disk keeps out a root or a revocation. Its next step writes only urgent blocks.
- **Test.** The script.
- **Cost.** 256 kB for each mirror in a directory. A larger revocation still waits for room, as does one whose room another program takes first. Status fails meanwhile.
- **Not chosen.** To remove unnamed files early. Readers with an older head are promised them, and a mirror may have none.
