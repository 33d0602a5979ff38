# The issuer's job undid a delegate's settled revocation

Script: `job_undoes_delegates_settled_revocation`.

- **Found by** a model that tested the issuer's history.
- **How it showed.** After a rotation, the delegate's revocation won with the lower version. The issuer's routine job replaced it.
- **Cause.** `History::unreviewed` looked only at the highest urgent version of an overheard winner, which was the issuer's own.
- **Fix.** It looks at each urgent decision of the winner that no logged decision includes.
- **Test.** The script.
- **Cost.** More routine jobs are refused until someone has reviewed the class.
