# A failed read passed for evidence

- **Found by** a model that checked a record under load. I found the second form by reading every place where the issuer drops an error.
- **How it showed.** A machine was off for 135 publications. On its return the bucket answered 503 for one page of the log, for 0.4 s. The machine wrote
  a conflict with its own long replaced release, and routine publications were refused everywhere. In the second form, a truck showed an old release while its page
  could not be read, and `issuer status` advised revoking the keys. A machine that was cut off did the same.
- **Cause.** "Not in the log" was concluded from a log that had not been read.
- **Fix.** A decision that an unread page may have is kept in the state as *unchecked*, with the names of those pages. Any machine that has them then drops it
  or makes it a conflict. A suspicion is not shown while a page that could explain it cannot be read, unless the history has every release from that version on.
  `issuer status` fetches the pages while either question is open, and reports the store's error or the loss if it cannot.
- **A wrong guess.** That a lost page could be told from a failed read, and could still raise a suspicion. A bucket's lasting 403 or 500 also counts as a loss.
- **What else lost.** Noting nothing after a failed read is one line, but a revocation from an outage would then lose with no alarm, for good. Failing the merge
  would keep that machine from revoking through the bucket for as long as one old object is unreadable. Reading the page again in every merge would add the store's retries to every command.
- **Test.** The first three in `tests/issuer/ancestry.rs`.
- **Limits.** If every copy of a page is lost, the question stays open, and only the loss is warned of. A thief who then signs only below a class's oldest kept mark raises no alarm,
  and moves no device that is up to date. A machine of 3f2bd40 drops unchecked decisions when it writes the catalog.
