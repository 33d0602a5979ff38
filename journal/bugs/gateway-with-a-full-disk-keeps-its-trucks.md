# A gateway with a full disk kept its trucks

Script: `gateway_with_a_full_disk_keeps_its_trucks`.

- **Found by** a model that tested gateways.
- **How it showed.** A truck knew of a revocation, and still lacked it after 600 s beside a healthy gateway.
- **Cause.** The truck judged only heartbeats, which need no disk.
- **Fix.** It tries the other addresses when something that it lacks is overdue. `/ready` still ignores the disk, since gateways tend to fill up together, and a full one still passes the shortest revocations.
- **Test.** The script.
- **Cost.** See [the account](../judging-a-gateway.md).
