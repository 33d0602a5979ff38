# A slow publisher lost every race to another machine's jobs

Script: `slow_publisher_loses_to_another_machines_jobs`. Of what is still open: `slow_publisher_loses_every_race_in_a_bucket`.

- **Found by** a model that tested the known issues.
- **How it showed.** A revocation over a slow path failed after 200 tries, while another machine published routine releases.
- **Cause.** [Precedence](slow-publisher-starves.md) was a lock in one directory.
- **Fix.** A writer that has lost twice, and is not done 5 s later, keeps a file in the bucket, as it does to hold up heartbeats. A routine publication waits for that, for 40 s at most.
- **A changed test.** The first script holds each of the slow writes until the other publication has ended, so neither could end if that one waited. The new script holds
  a write for at most 8 s. The first now publishes with c853730, and is otherwise as it was.
- **Cost.** One more request in each routine publication. If the slow writer dies, the next one can wait 40 s.
- **What is left.** Urgent publications and earlier programs do not wait. A revocation must not wait for a machine that may be dead.
