# A small rollback beamed its checkpoint as urgent

Script: `small_rollback_beams_its_checkpoint_as_urgent`.

- **Found by** a model that tested the fixes to beams.
- **How it showed.** Undoing a step of 2 KB put a bundle of 170 KB first, and another class's revocation missed the ten minutes.
- **Cause.** A sender that did not know the undone version assumed that it had another checkpoint.
- **Fix.** A whole bundle takes one position of the log, so a very short gap shows that one was undone. After a longer gap the sender still guesses, but only if no other class has a revocation.
- **Cost.** A rollback past both a bundle and a patch can be backlog at such a sender. That is a known issue.
