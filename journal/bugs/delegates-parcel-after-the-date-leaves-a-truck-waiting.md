# A delegate's parcel after the date left a truck waiting

Script: `delegates_parcel_after_the_date_leaves_a_truck_waiting`.

- **Found by** a model that tested the fixes to the issuer.
- **How it showed.** A delegate exported a parcel after its schedule's date. A truck without a time service imported it, and went on waiting.
- **Cause.** Nothing in the parcel was signed after the date, and no delegate's date counted as a time.
- **Fix.** Such an export has the delegate's heartbeat. That ends the wait for a release which the same key signed and the heartbeat lists, if the
  device's own time is known and has reached the date too. It moves no clock and no other schedule.
- **Test.** The script.
- **Cost.** One heartbeat in such a parcel. Devices of 3f2bd40 and c853730 import it without an error, and still need `issuer promote`.
- **Limits.** A truck whose time is unknown still waits, or a delegate's fast clock alone would make it early. The heartbeat is not saved, so a bundle
  that cannot become active before a restart needs the parcel again.
