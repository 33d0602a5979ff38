# A multicast listener stayed deaf after its receiver was plugged in again

Script: `replugged_multicast_listener_stays_deaf`.

- **Found by** a model that tested the connectors.
- **How it showed.** The truck never heard the beam again, and showed the link as up.
- **Cause.** With no `interface` and `direction=receive`, nothing that `check` compared could change, while the kernel had dropped
  the membership.
- **Fix.** Where the routing table chooses the interface, the group is joined afresh at each change of the network.
- **Test.** The script.
- **Cost.** Frames that wait in the old socket at that moment are lost.
