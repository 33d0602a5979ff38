# A truck whose data is restored forgets the release that it gave up

Script: `restored_truck_clears_a_given_up_addition`.

- **Found by** the record of lists, in a run with outages of the bucket and restores of devices. One of 4,281 answers was wrong, for under two seconds.
- **How it shows.** Two machines sign a list apart. A truck lists an id from one, takes the other's later release, and rightly cannot tell of that id. Its data is then restored or lost, and its floor stays.
  It takes the later release again, and calls the id clear until the machines have met.
- **Cause.** The note of a given-up release is in `DATA`. The floor has only each class's highest version, which is the later release. By reading, a file's revocation is forgotten in the same way.
- **Fix.** The notes have a second copy in `FLOOR/given-up`, and a start reads both. We first thought that this needed a new format for the floor, but a file beside it does, and 0.2.0 ignores that.
  Only the given-up releases go there. The rest of what a device has heard changes with every revocation, and the fleet repeats it.
- **What is left.** The note is written just after the activation. A crash in between, followed by the loss of the data, still forgets it.
