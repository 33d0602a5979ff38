# A killed nginx worker muted long polls

Script: `killed_nginx_worker_mutes_long_polls`.

- **Found by** a model that tested mirrors.
- **How it showed.** A revocation took 621 s after one worker was killed.
- **Cause.** The dead worker kept the cache's lock on the poll's address, and trucks came back to that address.
- **Fix.** After a failed long poll, trucks move to the hash of its address, on which they all agree. The guide's lock ages after a minute,
  for the trucks of other workers.
- **Test.** The script.
- **Cost.** nginx holds up to ten polls at the origin for each address, where it held one.
