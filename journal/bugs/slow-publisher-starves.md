# A slow publisher lost every race to quicker ones

- **Found by** [the fourth independent check](../independent-check.md#the-fourth-check), on seed 52.
- **How it showed.** On an overloaded machine, a `publish` had not ended after two minutes, in which 104 others did.
- **Cause.** A transaction starts again if any other has swapped the head since it read that. Nothing made others give way in a directory, so a
  slow one could lose all of its 200 tries. A revocation was even built again after each routine release of its class.
  That run's logs are gone, so this is a cause that gives the same symptom, and not a trace of it.
- **Fix.** A writer that has lost twice takes *precedence*, which is a lock on the folder of keys. Others wait for it before they write: a routine
  publication for 40 s in all, and anything else for 1 s. Then they go on, so a paused holder stops nobody. The swap still decides what is committed.
- **Measured.** A `publish` ran for 1 ms in every 50, beside three that published without a pause, one of them urgently. In three runs it
  took 42 s once, and had not ended after 120 s twice. It now takes 11 to 15 s.
- **Options that lost.** Holding the directory's own lock would make a revocation wait for another's build, and fail beside a paused process.
  Keeping a built bundle across a rotation would save one build for each, and would not end the lost races. Neither was built.
- **Test.** `a_revocation_that_is_slower_to_build_...` and `a_job_that_is_slower_to_commit_...`, in `driftcast-issuer/tests/issuer/starts.rs`.
- **Cost.** While another writer has precedence, a revocation's commit can take 1 s longer.
- **What is left.** [Other machines of a bucket](slow-publisher-loses-in-a-bucket.md) give way only with routine publications, and 3f2bd40 never. Nor do urgent ones for over a second. A writer
  that always loses to those still fails after 200 tries.
- **Seen again** by `bench/promises.py --bucket`, on 32 cores at a load of about 440, where a small publication took 3.6 s and up to 37. Two publications of the large class were not done after the
  checker's 120 s, and one of them was urgent. Every other check of that run held. The urgent one had said that other writers kept coming first, and a revocation of another class was signed
  every 3 s meanwhile. That fits the limit above, but its transactions were not traced. A longer wait would delay each small revocation behind a large one, so the limit stays, and is a known issue.
