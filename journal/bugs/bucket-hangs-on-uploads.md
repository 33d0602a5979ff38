# A bucket that hung only on uploads held `publish` for minutes

No script.

- **Found by** a model that read the issuer's code.
- **How it showed.** `publish` waited about nine minutes for each MB before it said that the bucket was out.
- **Cause.** Socket buffers hide an upload's progress, so a `HEAD` on the side told a slow line from an outage. This bucket answered it.
- **Fix.** The request on the side of an upload is itself an upload, of the empty object `pulse`.
- **Test.** `an_upload_is_given_up_when_the_store_answers_everything_but_uploads`.
- **Cost.** One PUT in place of one HEAD, every 5 s of a long upload. A server that takes small uploads, reads a large one whole and then never
  answers looks just like a slow line behind a proxy, and still gets the time that 32 kbit/s would need.
