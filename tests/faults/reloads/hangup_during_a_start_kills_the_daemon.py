"""A daemon gets SIGHUP while a slow disk holds up the reading of its config. Right: it starts, and then reloads.
A lease on the file holds the daemon up. In the control there is no SIGHUP."""

import fcntl
import signal
import subprocess

from rigs.wires import BIN, CONTROL, done, fleet, need, procs, read, run, until

signal.signal(signal.SIGIO, signal.SIG_IGN)
fleet(), run("device init truck --trust trust.json")
for name, line in {"truck": "device run truck --trust trust.json", "iss": "issuer run iss"}.items():
    with open(f"{name}.toml", "w") as config, open(f"{name}.log", "w") as log:
        print('link = ["udp://127.0.0.1:0"]', file=config, flush=True)
        fcntl.fcntl(config, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        procs.append(daemon := subprocess.Popen([BIN, *line.split(), "--config", config.name], stderr=log))
        need(until(lambda: fcntl.fcntl(config, fcntl.F_GETLEASE) != fcntl.F_WRLCK, 60), "the config is not read")
        if not CONTROL:
            daemon.send_signal(signal.SIGHUP)
    has_said = lambda name=name: (b"is ready" if CONTROL else b"are reloaded") in read(f"{name}.log")
    until(lambda daemon=daemon, has_said=has_said: has_said() or daemon.poll() is not None, 120)
    if daemon.poll() is not None or not has_said():
        done(False, f"`{line}` has the status {daemon.poll()}, and said {read(f'{name}.log')}")
done(True, "both daemons run")
