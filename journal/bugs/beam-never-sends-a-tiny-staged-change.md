# A beam never sent a tiny staged change

Script: `beam_never_sends_a_tiny_staged_change`.

- **Found by** a model that tested beams and radios.
- **How it showed.** Just after a checkpoint had moved, a new listener stayed at 0 of 54,094 bytes of a staged change of 10 bytes.
- **Cause.** A step that fits in the statement had no lane. But a listener that began with the checkpoint lacks the earlier steps of that segment.
- **Fix.** If the general release needs no steps, the whole staged segment is backlog, whatever the size of the change.
- **Test.** The script.
- **Cost.** That listener fetches the whole segment for a tiny change. Applying the statement's tail alone would save that, but leave it without the payload to pass on.
