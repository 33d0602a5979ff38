"""A proposer ends the line `deny 17` with a character that a terminal shows as nothing, so that it bans no truck.
Right: the proposal is refused, or the approver sees a difference from the plain line, as with a zero-width space.
With --control the character is that space.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import re

from rigs.approvers import attempt, give_to_panel, propose
from rigs.wires import CONTROL, done, fleet, need

BLANKS = "\u200b" if CONTROL else "\u115f\u1160\u2800\u3164\uffa0"


def view(blank):
    """What an approver can see, without hashes, sizes and dates. It is `None` if the bundle is refused."""
    if propose("rev", f"deny 17{blank}\n".encode()).returncode or (shown := attempt("approve proposal", encoding="utf-8")).returncode:
        return None
    return re.sub(rf"\(.*?\)|[0-9a-f]{{64}}|\d+|[{BLANKS}]", "", shown.stdout + shown.stderr)


fleet(), give_to_panel("rev")
plain = view("")
need(plain, "the plain line is refused")
unseen = [f"U+{ord(blank):04X}" for blank in BLANKS if view(blank) == plain]
done(not unseen, f"the approver sees a plain `deny 17` with {unseen}" if unseen else "each blank character is shown")
