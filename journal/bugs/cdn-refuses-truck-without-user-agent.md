# A firewall refused a truck without `User-Agent`

Script: `cdn_refuses_truck_without_user_agent`.

- **Found by** a model that tried public bug reports of similar systems.
- **How it showed.** Every request got 403.
- **Cause.** The header was left out to save bytes.
- **Fix.** Requests have `User-Agent: driftcast`.
- **Test.** The script.
- **Cost.** 23 bytes for each request, which is 1 MB a month at `poll=60s`.
