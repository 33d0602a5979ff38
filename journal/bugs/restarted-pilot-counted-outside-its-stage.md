# A restarted pilot was counted outside its stage

Script: `restarted_pilot_is_counted_outside_its_stage`.

- **Found by** a model that checked a record of the fleet.
- **How it showed.** A pilot restarted at the same address and lost its first datagrams. It ran the staged bundle, and stayed counted as outside the stage.
- **Cause.** A truck tells its gaps only once it has been asked. The gateway forgot that it had asked only on a greeting, and a truck that hears the gateway first sends none.
- **Fix.** A restarted truck lacks the wire's word, so it must echo a cookie, and any truck that echoes forgets that it was asked. The gateway now forgets the guest's claim at that echo, for rows and for links. No frame changes.
- **Test.** The script.
- **Cost.** None. A truck of c853730 has no word and is not challenged again, so it can still be miscounted in this way.
