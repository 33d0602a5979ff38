# A long round trip stalls a new wire

Script: `udp_long_latency`. This bug is open. c853730 does not have it.

- **Found by** running an earlier bug's script again.
- **How it shows.** Over 4 kbit/s with a round trip of 10 s, 2 KB took 67 s in seven of eight runs. c853730 took 32 s in six of six.
- **Cause.** Not traced. Two of six runs showed it before the fixes to NAT ports and coverage, and five of six after.
- **What failed.** Three rewrites of the script on the shared rigs did not show it, so it probably depends on when the two daemons start. The script therefore keeps its own helpers. No fix has been tried.
