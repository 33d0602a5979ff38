# `device check` passed links that `run` refuses

- **Scripts:** `check_passes_links_that_run_refuses`
- **Found by:** A model that tested the clients.
- **How it showed:** It passed one serial port or socket that was named twice, a device that is no terminal, a socket that another program
  listened at, a named UDP address in use, and an `--api` address that the machine lacks.
- **Cause:** It compared only numeric addresses.
- **Fix:** It compares the links' files by their real paths, asks `/sys` for a device's kind, tries a socket with a datagram socket, looks a
  name up as `run` does, and binds the API's address with port 0.
- **Test:** `crates/driftcast/tests/services/checks.rs`: `device_check_fails_on_scripts_places_and_links_that_cannot_work` and
  `device_check_fails_on_a_port_that_any_but_its_own_daemon_has`.
- **Cost:** The check waits for the lookup of a link's own name.
- **Limit:** Beside a running daemon, a socket in use is taken to be the daemon's. A serial port is not opened, since that could reset its
  modem, so another program's lock on it is not seen.
