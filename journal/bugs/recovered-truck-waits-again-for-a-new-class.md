# A truck that had recovered waited again for each new class

Script: `recovered_truck_waits_again_for_a_new_class`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** A revocation in a new class was `waiting`, and `import` failed, if it was signed before the last start.
- **Cause.** Each start was taken for the moment of the loss.
- **Fix.** The floor's files keep the date of the first fresh statement, and a floor that is disbelieved loses it. A release from that date on needs no heartbeat, unless it is known to be superseded or came before its date.
- **Test.** The script, and `a_device_that_has_recovered_takes_what_was_signed_since_until_it_loses_its_floor_again`.
- **Cost.** One more write of the floor. A release that a fast clock dated after the recovery can be replayed once that date has come, to a device that has heard of no successor. Before, that was so only until a restart.
