# A slow publisher lost every race to another machine's jobs

Scripts: `slow_publisher_loses_to_another_machines_jobs`, `slow_runner_loses_to_a_stream_of_revocations` and `slow_publisher_loses_every_race_in_a_bucket`.

- **Found by** a model that tested the known issues.
- **How it showed.** A revocation over a slow path failed after 200 tries, while another machine published routine releases.
- **Cause.** [Precedence](slow-publisher-starves.md) was a lock in one directory.
- **Fix.** A writer that has lost twice, and is not done 5 s later, keeps a file in the bucket, as it does to hold up heartbeats. A routine publication waits for that, for 40 s at most.
- **A changed test.** The first script holds each of the slow writes until the other publication has ended, so neither could end if that one waited. The new script holds
  a write for at most 8 s. The first now publishes with c853730, and is otherwise as it was.
- **Cost.** One more request in each routine publication. If the slow writer dies, the next one can wait 40 s.
- **A second fault.** Urgent publications did not wait, so a stream of them starved a slow revocation for all of its 200 tries.
- **Its fix.** An urgent loser keeps a second file, for which urgent publications wait 10 s at most. They ask for it only if the log has an urgent line from the last minute, so a lone
  revocation pays no request. With writes of up to 5 s, the slow one won after 9 races.
- **Against a rival that never waits,** such as 0.2.0, no swap can win. The revocation is then signed without the bucket: after 20 s of losses if a daemon can send it, and otherwise after the 200 tries.
  Its machine cannot answer [calls](../roll-call.md) until the bucket has the release, so upgraded machines do not confirm the old version.
- **Not with `--if-version`.** Two machines could then both be acknowledged on one version, so that fails after its 200 tries, and names `--without-store`
  (`conditional_revocation_keeps_to_the_bucket`).
- **Not built.** The loser could leave its release in an object for the winner to commit. 0.2.0 would not look there, and the winner's sweep could remove the release's files.
- **A changed test.** The third script's rival was c853730, which may no longer share a bucket, and is now an urgent 0.2.0. Its slow machine now has a daemon, and a truck must get the revocation.
  A runner without a daemon exits with 3 there, and its release must be carried.
