# A hostile gateway that withheld releases kept its trucks

Script: `hostile_gateway_withholds_releases`.

- **Found by** a model that designed the choice of gateways.
- **How it showed.** It was a known issue, without a test. The trucks said that they were behind, and stayed.
- **Cause.** A truck judged only heartbeats, which the gateway passed on.
- **Fix.** A version that a heartbeat lists counts as lacked, and so do the symbols of a known release. Either becomes overdue.
- **Test.** The script, and `a_trickle_or_other_data_does_not_excuse_a_revocation`. The script first withheld symbols by dropping frames over 600 bytes, and the revocation arrived in 2 s. It now drops them by their kind.
- **Cost.** See [the account](../judging-a-gateway.md).
