# A truck with two peers hid a stale gateway

Script: `truck_with_two_peers_hides_a_stale_gateway`.

- **Found by** a model that tested gateways.
- **How it showed.** A gateway had lost the issuer, and its trucks lacked an urgent 2 MB after 600 s.
- **Cause.** One truck passed it each heartbeat and statement from another gateway, but no payload. So it seemed fresh.
- **Fix.** A truck tries the other addresses when something that it lacks is overdue.
- **Test.** The script.
- **Cost.** See [the account](../judging-a-gateway.md).
