# A truck whose data is restored forgets the release that it gave up

Script: `restored_truck_clears_a_given_up_addition`. This bug is open.

- **Found by** the record of lists, in a run with outages of the bucket and restores of devices. One of 4,281 answers was wrong, for under two seconds.
- **How it shows.** Two machines sign a list apart. A truck lists an id from one, takes the other's later release, and rightly cannot tell of that id. Its data is then restored or lost, and its floor stays.
  It takes the later release again, and calls the id clear until the machines have met.
- **Cause.** The note of a given-up release is in `DATA`. The floor has only each class's highest version, which is the later release. By reading, a file's revocation is forgotten in the same way.
- **Not built.** Keeping the note in the floor would end it, and changes the floor's format.
- **The checker still complains of it.** An excuse for restored devices would also hide a restored device that goes back.
