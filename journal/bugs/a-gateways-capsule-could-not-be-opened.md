# A gateway's capsule could not be opened

Test: `every_capsule_of_a_long_stream_can_be_opened`.

**Symptom.** In a stream of revocations, about one capsule in twenty had no signed statement, for every truck. Trucks then needed two more pushes, and got plain symbols. No wrong byte was activated.
It was first seen in a benchmark, and for a while nobody knew whether the check or the capsule was at fault.

**Cause.** A capsule leaves out a release's setting unless an earlier release had another. The node noted that only once the earlier release had been displaced. A gateway makes its capsule before it activates the new release, and keeps it.
So the first capsule after each change of setting was abridged against a setting that no truck had.

**Fix.** The releases that the node still holds count too.

**How it was found.** The benchmark's check now says which of its steps has failed, and with which shape. The same shapes failed in each run.
