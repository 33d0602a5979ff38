# A truck stayed with a retired mirror

Script: `truck_stays_with_retired_mirror`.

- **Found by** a model that tried public bug reports of similar systems.
- **How it showed.** A gateway left its name, and its nginx answered 502 for ever on the open connection.
- **Cause.** Nothing closed that connection, and a new one would have gone to the first address that accepts.
- **Fix.** While a server fails or is stale, the truck looks the name up again, and moves to the address that disappointed it longest ago.
  The gap between moves doubles up to four minutes.
- **Test.** The script.
- **Cost.** While the issuer is stopped, a truck whose mirror has several addresses pays for a handshake at each move.
