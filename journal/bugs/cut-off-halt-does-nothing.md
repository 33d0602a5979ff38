# A halt without the bucket did nothing, and succeeded

Script: `cut_off_halt_does_nothing`.

- **Found by** a model that tested rollouts.
- **How it showed.** The command printed "nothing to sign", and pilots kept a bundle that another machine had staged.
- **Cause.** The same as in [the urgent case](cut-off-halt-undoes-revocation.md).
- **Fix.** A machine that is cut off never answers that a class has what was asked for already.
- **Test.** The script.
- **Cost.** Without the bucket, a routine publication of a rollout's general bundle fails too.
