"""Urgent releases of other classes fill a pilot's cap, and evict the general checkpoint. A revocation follows, over a link.
Right: the pilot takes it, and keeps every other bundle. With --control the truck is outside the stage.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

from rigs.crowding import revoke_on_crowded_pilot

revoke_on_crowded_pilot(1)
