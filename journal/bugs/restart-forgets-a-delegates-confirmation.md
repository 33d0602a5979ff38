# A restart forgot the confirmation of a delegate's release

Script: `restart_forgets_a_delegates_confirmation`.

- **Found by** a model that tested status.
- **How it showed.** After a rotation, a truck that restarted out of reach failed `--max-age` for a delegated class that had just been confirmed. So did
  a stopped one.
- **Cause.** `Notes::remind` keeps a confirmation only if the release is of the present epoch. A delegate's release outlasts rotations.
- **Fix.** It also keeps one that is dated after the root, if the heartbeat in the same notes is of the present epoch. A root clears every confirmation, so
  such notes have none from before it. The date guards against the notes of earlier releases, which cleared none.
- **Test.** The script. `a_new_root_voids_...` and `revoked_heartbeat_still_confirms` show that a revoked key's word still ends.
- **Cost.** None. The notes' format is unchanged.
