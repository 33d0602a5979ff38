# A waiting revocation cannot be given up in a bucket

Script: `revoke_cannot_be_given_up_in_a_bucket`.

- **Found by** a model that tested waiting revocations of keys.
- **How it showed.** After the step that the runbook gives, `rotate` asks to have a revocation signed that no longer exists.
- **Cause.** Only a later revocation ended an announcement, and no machine knew which announcements were its own.
- **Fix.** An empty file marks each announcement in its machine's directory. With the mark and no proposal it is given up, and the next `rotate` there records that in the state.
- **Test.** The script, which also checks that another machine cannot give it up, and learns of it.
- **Cost.** The other machines warn, and refuse to rotate, until that `rotate`. The state keeps about 30 bytes for each announcement and each withdrawal.
