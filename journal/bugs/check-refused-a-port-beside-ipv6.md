# `device check` refused an IPv4 port that another program had only for IPv6

- **Scripts:** `check_refuses_port_beside_ipv6_only`
- **Found by:** A model that tested the fixes to the device.
- **How it showed:** `check` said "another program has port", while the daemon served on it.
- **Cause:** `/proc` does not show `IPV6_V6ONLY`, and every socket on `[::]` was taken to have IPv4 too.
- **Fix:** In that one case the port passes if the daemon already has it, and otherwise `check` binds it for a moment.
- **Test:** The script.
- **Cost:** A daemon that starts in that moment can find its UDP port taken. With TCP it cannot.
