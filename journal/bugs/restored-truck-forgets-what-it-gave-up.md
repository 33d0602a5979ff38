# A truck whose data is restored forgets the release that it gave up

Scripts: `restored_truck_clears_a_given_up_addition` and `killed_activation_forgets_a_given_up_addition`.

- **Found by** the record of lists, in a run with outages of the bucket and restores of devices. One of 4,281 answers was wrong, for under two seconds.
- **How it shows.** Two machines sign a list apart. A truck lists an id from one, takes the other's later release, and rightly cannot tell of that id. Its data is then restored or lost, and its floor stays.
  It takes the later release again, and calls the id clear until the machines have met.
- **Cause.** The note of a given-up release is in `DATA`. The floor has only each class's highest version, which is the later release. By reading, a file's revocation is forgotten in the same way.
- **Fix.** The notes have a second copy in `FLOOR/given-up`, and a start reads both. We first thought that this needed a new format for the floor, but a file beside it does, and 0.2.0 ignores that.
  Only the given-up releases go there. The rest of what a device has heard changes with every revocation, and the fleet repeats it.
- **The first fix came too late.** It wrote the note after the activation. A tester killed an import at each of its 19 renames and then removed the data, and nine of those kills left the id clear.
  The note now names what a target would give up, and goes to the disk before the activation. If that never happens, the next start finds the noted release still active, and drops the note.
- **What is left.** A floor's disk that refuses the note does not hold up the activation, so a loss of the data before the next start forgets it.
- **A second reading** looked for a false doubt from the early note. It killed the import at each rename, with and without a loss of the data, and then imported the older parcels and a merged one.
  In all 40 runs the id was never clear, and the merged release ended every doubt.
