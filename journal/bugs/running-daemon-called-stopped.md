# A daemon on a full disk was called stopped

- **Found by** a model that read the code.
- **How it showed.** With no room for its sockets, `device status` showed only what was on disk.
- **Cause.** Both sockets were files.
- **Fix.** Such a daemon answers for status on an abstract socket.
- **Test.** `a_daemon_that_can_make_no_socket_file_...` in `driftcast/tests/services/`.
- **Cost.** It is not seen from another network namespace, and takes no import until it has room.
