# A missed routine release hid a conflict

Script: `missed_routine_release_hides_a_conflict`.

- **Found by** the model that wrote [evidence only grows](../evidence-only-grows.md), as a limit of that design.
- **How it showed.** A delegate replaced the issuer's routine release without having heard of it. The issuer missed the delegate's first release, and reported no conflict.
- **Cause.** A gap passes for the ancestor of every lower version, and a statement told only which revocations its signer had heard of.
- **Fix.** In a delegated class, a release has a second version vector, of each other signer's latest decision. The same code makes and reads both.
- **Test.** The script, and `tests/issuer/evidence.rs`.
- **Cost.** Four bytes in each release of a delegated class, and about six for each other signer. It is about seven more in a class that has had a release without the vector.
- **Limit.** A release of an earlier program is taken to know every lower decision, or each one in a mixed fleet could raise an alarm.
