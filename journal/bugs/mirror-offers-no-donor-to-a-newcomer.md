# A mirror offered a newcomer no donor

Script: `mirror_offers_no_donor_to_a_newcomer`.

- **Found by** a model that tested mirrors.
- **How it showed.** A box that could not make a checkpoint gave a new truck the bundle over UDP, and never through `--serve`.
- **Cause.** The writer did not name the donor, and a reader took one only from a link.
- **Fix.** The head names the donor while it lacks what a new device needs. A reader fetches former releases while the head lacks the
  checkpoint, and takes the latest from whose checkpoint the steps lead on.
- **Test.** The script.
- **Cost.** One more entry in such a head, and the donor's files. Earlier readers still take no donor from a mirror.
