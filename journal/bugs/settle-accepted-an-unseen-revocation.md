# `settle` accepted the defeat of a revocation that nobody had seen

Script: `settle_accepts_unseen_revocation`.

- **Found by** a model that checked a record under load.
- **How it showed.** `issuer status` named two decisions and advised `settle`. Before the operator typed that, a machine came back from an
  outage with a third, a revocation. `settle` accepted its defeat too, and no output ever named it.
- **Cause.** The command named only the winner.
- **Fix.** `issuer status` gives the command with `--over` and the losers, and it fails if there is another. Without `--over` it fails if
  there are several losers and one has an urgent decision that the winner lacks. It prints the losers.
- **Test.** The script.
- **Limit.** Without `--over`, a lone loser is accepted even if it has replaced the one that the operator saw. The output names it.
