# A late approver erased a finished approval

Script: `late_approver_erases_a_finished_approval`.

- **Found by** a model that tested approvals.
- **How it showed.** A third approver typed yes after two had finished, and `submit` then found no approval. A late yes also put an old proposal
  in place of a corrected one.
- **Cause.** `approve` wrote the copy that it had read before its question. `panel join` and `issuer sign` did the same around a passphrase.
- **Fix.** All three read the file again under the lock. `approve` leaves an approved file alone, and refuses another proposal.
- **Test.** The script, and `root_holders_who_sign_at_once_lose_no_signature`.
- **Cost.** `approve` reads the proposal once more.
