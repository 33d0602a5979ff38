# A served mirror kept a damaged payload

Script: `served_mirror_keeps_a_damaged_payload`.

- **Found by** a model that checked a record of clients.
- **How it showed.** A gateway answered 404 for a revocation whose cached payload had one wrong byte, and did not fetch it again.
- **Cause.** The server minted from the store by itself, and the node never heard of the failure.
- **Fix.** A server, a writer and `export` tell the node, which checks the payload and fetches it again. A 404 may be cached for one second.
- **Test.** The script.
- **Cost.** A cache asks again for a missing file after a second.
