# A power cut cost a gateway its rows

- **Found by:** `bench/promises.py --remote`, in its first run.
- **How it showed:** A gateway lost power in mid-push, and a truck that it had known for nine minutes waited 45 s for its next keepalive. With `nat=10m` that is up to 400 s.
- **Cause:** The file of rows was never synced, and is written afresh every five minutes. Every earlier test killed the process, which leaves the kernel's cache whole.
- **Fix:** The saver's thread syncs what it writes.
- **Test:** `power_cut_costs_a_gateway_its_rows`.
- **Not built:** Writing the new file beside the old one, which needs twice the room. So a crash during the rewrite itself still loses rows.
