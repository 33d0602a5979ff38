# `device check` passed a port that was taken or privileged

- **Found by** a model that fixed [the rest of that command](check-passed-too-much.md).
- **How it showed.** It exited with 0 for a link on another program's port, and for port 740 as a user.
- **Cause.** It binds nothing, and did not look either.
- **Fix.** It reads the kernel's tables of sockets, and the owner's capabilities. The sockets of the device's own daemon are left out.
- **Tried.** A trial bind could take the port from a daemon that is starting. If a daemon runs whose files the caller may not list, any
  port could be its own, and passes. A link that binds a host's name is not looked up, nor is a multicast port's other user sought.
- **Test.** `device_check_fails_on_a_port_...`, two tests in `driftcast/tests/services/`.
- **Cost.** If only the unit lends the right to a low port, a check outside it fails while the daemon is stopped. Another program's
  socket on `[::]` is taken to hold the port for IPv4 too, since the tables do not say.
