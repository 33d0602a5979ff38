# An urgent rollback was backlog on a beam

Script: `urgent_rollback_is_backlog_on_a_beam`.

- **Found by** a model that tested beams and radios.
- **How it showed.** A truck that had been loaded with the wrong bundle got 110 KB of routine news in ten minutes, and not a rollback of 60 KB.
- **Cause.** The beam took every listener to have kept the old checkpoint, so only the statement was urgent.
- **Fix.** A recent gap in the log shows a rollback. Unless the undone version had the same checkpoint, the whole bundle is news, and an urgent one
  goes first. The issuer's `recent_bytes` stays 0, since other links rely on that.
- **What failed.** At first a bundle went first even if it could not arrive in ten minutes. One of 300 KB then kept the statement from a
  truck that needed nothing else and listened for 4 s. `undoing_a_mistake_takes_a_few_frames_...` caught that.
- **Test.** `an_urgent_rollback_reaches_...` in `driftcast-core/tests/core/beam_revocations.rs`.
- **Cost.** Listeners that kept the checkpoint hear the statement less often. A sender that does not know the undone version assumes the worst,
  unless a patch follows the gap.
