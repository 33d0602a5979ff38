"""Right: a bundle whose check exits with 0 becomes active, and a hook that exits with 0 has succeeded. The daemon is started by a
launcher that ignores SIGCHLD so as to leave no zombies, which a child inherits. In the control the launcher leaves the signal alone.
Usage: ignored_sigchld_rejects_every_bundle.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import signal

from rigs.wires import (
    CONTROL,
    device,
    done,
    fleet,
    has,
    issuer,
    need,
    publish,
    status,
    until,
)

fleet()
publish("maps", b"north\n")
publish("revocations", b"deny 17\n", "--urgent")
issuer("udp://127.0.0.1:7400")
device(
    "truck",
    "udp://127.0.0.1:0?peer=127.0.0.1:7400",
    more="--check revocations=true --hook maps=true",
    preexec_fn=None if CONTROL else lambda: signal.signal(signal.SIGCHLD, signal.SIG_IGN),
)
need(until(lambda: has("truck", "maps", b"north\n"), 30), "the class without a check did not arrive")


def is_well():
    return has("truck", "revocations", b"deny 17\n") and status("truck")["hooks"].get("maps", {}).get("state") == "succeeded"


is_right, seen = until(is_well, 35), status("truck")
revocations = seen["classes"]["revocations"]
done(is_right, f"revocations: {revocations['state']} ({revocations['note']}); the hook of maps: {seen['hooks']['maps']['error']}")
