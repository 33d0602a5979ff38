# A restart forgot the confirmation of a delegate's release

Script: `restart_forgets_a_delegates_confirmation`.

- **Found by** a model that tested status.
- **How it showed.** After a rotation, a truck that restarted out of reach failed `--max-age` for a delegated class that had just been confirmed. So did
  a stopped one.
- **Likely cause.** `Notes::remind` keeps a confirmation only if the release is of the present epoch. A delegate's release outlasts rotations.
- **Fix.** None yet.
