# A sealed truck waited at an earlier gateway

Script: `sealed_truck_waits_at_an_earlier_gateway`.

- **Found by** a model that tested the fixes to links.
- **How it showed.** A gateway that came back as c853730 after a minute served a truck 150 s late.
- **Cause.** The truck kept its word for twice the challenge's longest possible round trip, which included the outage.
- **Fix.** For giving up the word, that round trip is at most the wire's measured timeout.
- **Test.** None. The script was deleted, since [a truck no longer gives its word up](../seals.md#no-wire-without-a-word).
- **Cost.** After an outage, forged challenges need only the 2 s and two timeouts that the specification states.
