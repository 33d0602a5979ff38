# One check before signing

## The problem

Publishing, rollbacks, halts, a schedule's date, signing again and `revoke` each decided for themselves whether a release was safe. Each
lacked a case that another had.

## The design

`publish/permit.rs` judges the finished release, given why it was made. Signing takes its permit, so no path can leave it out. A dry run,
a proposal and a submission go through it too.

| Why the release is made | What it must not do |
|---|---|
| a rollback | undo an urgent decision that is neither straight after its target nor named |
| a routine publication | do nothing but end a rollout |
| a first rollout | lock out an issuer machine of 3f2bd40 |
| a date | go out while the schedule may have been cancelled |
| signing again | change the bundle or the rollout |
| any routine decision, or a repeat that moves to a new epoch | be taken, by the devices' own rule, in place of an unheard revocation under an unrevoked root |

The refusals that need no finished release stay ahead of the build: a race, a restore and an unreviewed conflict. The model check has
no ledger or statements, so it does not run this check. The lab's history explorer does.

## Which rollbacks are refused

| Option | What goes wrong |
|---|---|
| only routine ones | the runbook's rollback is urgent, and would stay silent |
| any that passes an urgent release | undoing a mistaken urgent release, the commonest case, takes two tries |
| a flag with no version | a revocation that arrives meanwhile is given up unseen |
| name each, but for the release straight after the target (chosen) | if that release is a real revocation, an urgent rollback undoes it |

If two releases came straight after the target, as in an outage, neither is exempt. What a revoked key signed outside the log needs no name,
or its thief could hold up the rollback for ever.

## Tests that were ported

The rigs and the checker take exit status 3 for success only with `--without-store`'s message that the release is saved. Four scripts of earlier bugs
came into `tests/faults/history` for that, or to name what their rollbacks undo: `outage_release_erases_rollback_versions`,
`outage_release_destroys_rollback_history`, `first_publish_after_outage_refused` and `join_afresh_loses_outage_revocation`. They still demand every version.
