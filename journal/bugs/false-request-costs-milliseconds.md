# A false request cost milliseconds

Script: `false_request_costs_milliseconds`.

- **Found by** a model that tested radios.
- **How it showed.** A request of 45 bytes cost a device with most of 8 MB 1.7 ms of processor time.
- **Cause.** A partial holder that was chosen went through all of its symbols.
- **Fix.** It lines up only as many as it owes, in the blocks that it owes.
- **Test.** The script, which now measures 250 µs for a whole frame on a loaded machine.
- **Cost.** A request that asks for everything still has everything lined up.
