# A failed read passed for evidence

- **Found by** a model that checked a record under load. I found the second form by reading every place where the issuer drops an error.
- **How it showed.** A machine was off for 135 publications. On its return the bucket answered 503 for one page of the log, for 0.4 s. The machine wrote
  a conflict with its own long replaced release, and routine publications were refused everywhere. In the second form, a truck showed an old release while its page
  could not be read, and `issuer status` advised revoking the keys. A machine that was cut off did the same.
- **Cause.** "Not in the log" was concluded from a log that had not been read.
- **Fix.** A decision that an unread page may have is kept in the state as *unchecked*, with the names of those pages. Any machine that has them then drops it
  or makes it a conflict. A suspicion is not shown while a page that could explain it is out of reach, unless the history has every release from that version on.
  `issuer status` fetches the pages while either question is open, and fails with the store's error if it cannot.
- **What else lost.** Noting nothing after a failed read is one line, but a revocation from an outage would then lose with no alarm, for good. Failing the merge
  would keep that machine from revoking through the bucket for as long as one old object is unreadable. Reading the page again in every merge would add the store's retries to every command.
- **Test.** The first three in `tests/issuer/ancestry.rs`.
- **Limits.** If every copy of the page is lost, the decision stays unchecked, and the loss has its own warning. A release that only a lost page could explain
  is still a suspected theft, since a thief's looks the same. A machine of 3f2bd40 drops unchecked decisions when it writes the catalog.
