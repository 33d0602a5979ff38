# A stale edit undid a revocation

Scripts: `stale_edit_undoes_a_revocation`, `five_services_edit_one_list`, `stale_edit_of_a_one_line_list`, `issuers_file_replaces_a_heard_delegates_revocation`.

- **Found by** a model that tried to revoke from several services at once. Another found the case with a delegate.
- **How it showed.** One service published a card urgently. Another then published its own addition to a copy that it had read earlier. Both exited with 0, the truck let the card in again, and every status passed.
- **Cause.** A publication replaces the whole bundle, and could not say which version its file was made from.
- **Fix.** `issuer get` and `publish --if-version` say so exactly. Without the flag, an edit of a text that reverses a recent revocation is refused. [stale-edits.md](../stale-edits.md) has the design.
- **Test.** The scripts, the issuer's `edits` tests, and those beside the comparison. Nine other scripts and two tests of the program dropped a revocation in passing. Their files now keep it, or they name the version.
