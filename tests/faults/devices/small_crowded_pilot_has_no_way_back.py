"""As crowded_pilot_cannot_fetch_its_way_back, but the pilot lacks the memory for the general checkpoint too.
Right: the pilot takes the revocation, and keeps every other bundle. With --control the truck is outside the stage.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

from rigs.crowding import revoke_on_crowded_pilot

revoke_on_crowded_pilot(3, "--memory-mb 32")
