# A long round trip stalled a new wire

Script: `udp_long_latency`. c853730 did not have this bug.

- **Found by** running an earlier bug's script again.
- **How it showed.** Over 4 kbit/s with a round trip of 10 s, 2 KB took 67 s in seven of eight runs. c853730 took 32 s in six of six.
- **Cause.** It was never traced. Two of six runs showed it before the fixes to NAT ports and coverage, and five of six after. The fix points to the wire's change from unsealed to sealed while frames were on their way.
- **What failed.** Three rewrites of the script on the shared rigs did not show it, so it probably depends on when the two daemons start. The script therefore keeps its own helpers.
- **Fix.** A wire is [sealed from its first echo](../seals.md#no-wire-without-a-word). Seven runs of seven then took 31 to 32 s, while 0.2.0 missed the minute in five of six.
- **Test.** The script.
