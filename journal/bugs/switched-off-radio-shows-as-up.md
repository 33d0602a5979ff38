# A radio that was switched off showed as up

Script: `switched_off_radio_shows_as_up`.

- **Found by** a model that tested links.
- **How it showed.** After `ip link set down`, status showed the link as up, and a listener showed no problem.
- **Cause.** The kernel lets a socket join a group on a dead interface, and a link with a socket counts as up.
- **Fix.** A link leaves its group while the interface that it names is off or has no carrier.
- **Test.** The script.
- **Cost.** None.
