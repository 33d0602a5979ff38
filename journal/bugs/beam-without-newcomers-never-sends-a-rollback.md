# A beam with `newcomers=off` never sent a rollback

Script: `beam_without_newcomers_never_sends_a_rollback`.

- **Found by** a model that tested beams and radios.
- **How it showed.** A current truck heard the statement of an urgent rollback, and no byte of its bundle.
- **Cause.** Only newcomers were taken to lack the checkpoint.
- **Fix.** [The same as for a beam with newcomers](urgent-rollback-is-backlog-on-a-beam.md): those who have only the undone version are a group of their own.
- **Test.** `an_urgent_rollback_reaches_...` in `driftcast-core/tests/core/beam_revocations.rs`.
- **Cost.** Such a beam repeats the whole bundle until later patches have made the rollback old.
