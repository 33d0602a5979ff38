# A damaged head stopped a gateway

Script: `damaged_head_stops_a_gateway`.

- **Found by** a model that tested mirrors.
- **How it showed.** A mirror's head turned to zeros, and the daemon refused to start, with all its links.
- **Cause.** Zeros passed for somebody else's file, and any failure to inspect the folder stopped the start.
- **Fix.** A place with a mirror's statements, payloads or heartbeats is a mirror, whatever its head. Only a place that holds something else
  stops the start. A disk that fails, or stalls for 10 s, is left to the writer to report.
- **Test.** The script.
- **Cost.** A writer replaces a head that it cannot read, in a place that has a mirror's other files.
