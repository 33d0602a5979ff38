# An embedded daemon raised its host's limit on open files

- **Found by** a model that read the daemon for whatever it does to the whole process, before wrapping it for C.
- **How it showed.** It was never seen to do harm. With a `unix://` link, the host's descriptors could pass 1,024, which `select` cannot take.
- **Cause.** The link raised the limit itself, and so did the mirror's server.
- **Fix.** Both call one function, which acts only in the `driftcast` program, as the tuning of the allocator does.
- **Test.** `driftcast-c/tests/interface.c` compares the limit, the umask and the signals before and after it opens such a link. It was not run without the fix.
- **Cost.** An embedded daemon's link takes only as many connections as the host's limit allows.
