# `settle` accepted the defeat of a revocation that nobody had seen

Script: `settle_accepts_a_lone_unseen_revocation`.

- **Found by** a model that tested the known issues.
- **How it showed.** A colleague settled one conflict, another arrived, and `settle` with only the winner accepted that one.
- **Cause.** Losers needed naming only if there were several.
- **Fix.** `--over` must name any loser that has an urgent decision which the winner's ancestry lacks.
- **Test.** The script.
- **Cost.** A script must pass the `--over` that status prints.
