# A copy with another stamp kept a truck from a mirror's payload

Script: `restamped_revocation_is_never_fetched_from_a_mirror`.

- **Found by** a model that tested beams and radios.
- **How it showed.** A truck that had heard a revocation with another stamp stayed `fetching` beside an honest mirror.
- **Cause.** It matched the head's entry by its mark, which covers the stamp.
- **Fix.** It matches by class and version. The entry only says which payloads the mirror has, and each symbol is checked.
- **Not chosen.** A mark without the stamp would rename every stored file, and earlier readers would refuse them.
- **Test.** The script.
- **Cost.** If a mirror has another bundle under the same version, the truck asks for payloads that are not there, until a heartbeat settles
  which is right.
