# Many programs made the daemon spin

Script: `many_programs_spin_daemon`.

- **Found by** a model that tested the links.
- **How it showed.** With 1,020 connections and a limit of 1,024 files, the daemon took a core and activated nothing.
- **Cause.** Connections took the store's last descriptors, and a listener whose `accept` fails stays readable.
- **Fix.** The link raises the soft limit, refuses connections that would leave under 256 files, and stops watching its listener for a
  second after a failure.
- **Test.** The script.
- **Cost.** Checks that the daemon runs inherit the higher limit.
