# A revocation was refused for one that was heard long before

Script: `revocation_refused_for_one_heard_long_before`.

- **Found by** a model that tested the dating of commits, which had brought the bug in.
- **How it showed.** `publish --urgent` failed 20 s after a daemon had overheard an outage's revocation. A second try worked.
- **Cause.** The daemon wrote the decision to the bucket, and nothing dated it until the next heartbeat.
- **Fix.** `Feed::hear` dates what is undated.
- **Test.** The script.
- **Cost.** For each decision that it overhears, the daemon writes once more, and its listening thread waits up to two seconds.
