#!/usr/bin/env python3
"""Stands in for `systemctl enable --now`, `start`, `stop` and `restart` where systemd is not running.

It starts the installed unit's command as the unit's user, and waits for the readiness message.
It applies none of the unit's sandbox: packaging/try-units.sh checks that under a real systemd.
"""

import configparser
import os
import select
import shlex
import signal
import socket
import subprocess
import sys
from pathlib import Path


def stop(name: str) -> None:
    pid_file = Path(f"/run/{name}.pid")
    if not pid_file.exists():
        return
    process = os.pidfd_open(int(pid_file.read_text()))
    pid_file.unlink()
    signal.pidfd_send_signal(process, signal.SIGTERM)
    select.select([process], [], [])


def start(name: str) -> None:
    unit = configparser.ConfigParser(strict=False, interpolation=None)
    unit.read_string(Path(f"/lib/systemd/system/{name}.service").read_text())
    service = unit["Service"]
    settings = Path(service.get("EnvironmentFile", "").removeprefix("-"))
    variables = dict(line.split("=", 1) for line in settings.read_text().splitlines()) if settings.is_file() else {}
    address = Path(f"/run/{name}.notify")
    address.unlink(missing_ok=True)
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as messages, open(f"/var/log/{name}.log", "a") as log:
        messages.bind(str(address))
        address.chmod(0o666)
        messages.settimeout(120)
        daemon = subprocess.Popen(
            shlex.split(service["ExecStart"]),
            user=service["User"],
            group=service["User"],
            extra_groups=[],
            env=variables | {"NOTIFY_SOCKET": str(address)},
            cwd="/",
            stdout=log,
            stderr=log,
        )
        Path(f"/run/{name}.pid").write_text(str(daemon.pid))
        while b"READY=1" not in messages.recv(4096).split():
            pass


match sys.argv[1:]:
    case ["enable", "--now", name] | ["start", name]:
        start(name)
    case ["stop", name]:
        stop(name)
    case ["restart", name]:
        stop(name)
        start(name)
    case _:
        sys.exit(f"this stand-in for systemctl does not do: {shlex.join(sys.argv[1:])}")
