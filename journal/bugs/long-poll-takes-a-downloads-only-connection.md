# A long poll took a download's only connection

Script: `long_poll_takes_a_downloads_only_connection`.

- **Found by** a model that tested mirrors.
- **How it showed.** At a server that was exactly full, a revocation of 100 kB stopped at 29 kB.
- **Cause.** The truck's next poll took its connection between two ranges, and the server refused a second for as long as the polls lasted.
- **Fix.** [A full server makes room](one-client-fills-served-mirror.md) by ending its oldest request. This needs no change in the truck, so it serves earlier ones too.
- **Test.** The script.
- **Cost.** The download can wait 10 s and a retry, and another reader has to poll again.
- **Not chosen.** To hold no poll while a download fails. One damaged file would then stop a truck from hearing at once.
