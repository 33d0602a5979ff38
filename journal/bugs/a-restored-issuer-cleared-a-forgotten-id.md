# A restored issuer's next addition cleared an id that it had forgotten

Script: `restored_issuer_clears_a_forgotten_addition`.

- **Found by** a model that tested lists.
- **How it showed.** After a restore from a backup, the next urgent addition replaced the fleet's urgent file, and a truck went from listed to clear.
- **Cause.** For a file, an urgent release after a restore is the operator's word. A list's is signed with nobody watching.
- **Fix.** The daemon adds the ids of the forgotten releases that its relay has fetched. Until it has heard the fleet, its urgent file needs a base that only `list resume` brings.
- **Test.** The script.
- **Cost.** A forgotten removal must be made again.
