# A fast heartbeat locked a truck without a clock out of TLS

Script: `fast_heartbeat_locks_clockless_truck_out_of_tls`.

- **Found by** a model that tested mirrors.
- **How it showed.** After one heartbeat that was two years fast, the truck refused a valid certificate as expired, and so never heard the correction.
- **Cause.** The signed time was taken for a sure lower bound, and refused a certificate that the truck's own clock did not show as expired.
- **Fix.** On a link without a secret, the signed time alone refuses nothing. All that is fetched is signed.
- **Test.** The script.
- **Cost.** Whoever has the key of an expired certificate can see what such a truck asks for, and can withhold news from it.
- **What stays.** A link with a token, or with a password for an HTTPS proxy, still refuses: `fast_heartbeat_keeps_clockless_trucks_token_back`. The truck sees the same in two cases: a fast heartbeat
  with a valid certificate, and a true heartbeat with an expired one whose key has leaked. So any rule that sends the secret in the first sends it in the second, and a mirror that wants it answers nothing without it.
