# The oracle blamed a repeat for a release that came after it

Test: `a_revocation_of_keys_undoes_nothing_that_a_machine_without_the_bucket_signs_later_with_an_old_key`.

- **Found by** [the history explorer](../exploring-rollouts.md), as "signs again what its issuer knows to be superseded". It was listed as a fault of a machine that is cut off and decades fast.
- **Wrong guesses.** The clock has no part in it: 4 of 16 orderings of those steps fail, and two of them shrink to a story with right clocks. A fast clock only gives the routine release the higher version.
  Nor did the machine that was cut off sign the release. Its version is the time of the other machine's `revoke`.
- **What happens.** A's revocation wins a conflict with B's routine release, and is signed again above it. A revokes the keys, and carries that decision over. B, which still lacks the bucket and the new root,
  then publishes urgently with the old key. Once the bucket is back, the issuer knows of that successor, and goes on sending the repeat.
- **Why that is right.** The successor has a revoked key, and a thief could have signed the same bytes. Withdrawing the repeat for it would let a thief leave new devices without the class. On the real programs,
  `revoke` exits with 1 and warns of this case. Afterwards both machines' status reports the conflict, and a routine job is refused. A truck with B's release keeps it, and shows `disputed`.
- **Cause.** The check ran each time that a release was sent, and counted every known successor.
- **Fix.** A release that passed when it was first sent is no longer held against a successor whose key was revoked before it. Its signing is judged as before, and so are heartbeats, devices' moves and alarms.
- **Cost.** Until the operator publishes again, a device that lacks B's release takes the repeat, without B's change.
