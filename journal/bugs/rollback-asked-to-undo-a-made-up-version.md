# A rollback asked to undo a version that was never published

- **Found by** a model that tested the issuer, as a lead.
- **How it showed.** A refusal could give `--undo` with a version that `issuer log` does not have.
- **Cause.** A halt or a rollback that [gives way](../old-bundles-give-way.md) makes up its urgent version. The refusal knew such a version only by its being a decision's
  plus 1. A halt's is a staged version, or an urgent version plus 1, which may itself be made up.
- **Fix.** It names the first decision that includes the urgent version, if no missing parent of that could have included it too.
- **Test.** `a_delegates_rollback_gives_way_to_an_older_revocation_and_is_named_by_its_line_each_time`.
- **Limit.** If another signer made the version up and this machine missed that release, the refusal still gives the made-up version. `--undo` takes it.
