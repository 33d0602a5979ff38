# A rollout kept an earlier issuer from revoking

Script: `rollout_stops_earlier_issuers_revocation`.

- **Found by** a model that tested the known issues.
- **How it showed.** An upgraded machine staged one class, and a standby of 3f2bd40 could then revoke in none.
- **Cause.** A state with a rollout has a format that 3f2bd40 must refuse, and nothing asked whether such a machine was in use.
- **Fix.** A first rollout is refused while another machine's last line among the log's recent ones has no attestation. `--all-upgraded` overrides that.
- **Test.** The script.
- **Cost.** A machine that was upgraded and has not published since needs the flag once. One that has only run a daemon leaves no line, and is not noticed.
