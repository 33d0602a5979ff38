# A fast heartbeat locked a truck without a clock out of TLS

Script: `fast_heartbeat_locks_clockless_truck_out_of_tls`.

- **Found by** a model that tested mirrors.
- **How it showed.** After one heartbeat that was two years fast, the truck refused a valid certificate as expired, and so never heard the correction.
- **Cause.** The signed time was taken for a sure lower bound, and refused a certificate that the truck's own clock did not show as expired.
- **Fix.** On a link without a secret, the signed time alone refuses nothing. All that is fetched is signed.
- **Test.** The script.
- **Cost.** Whoever has the key of an expired certificate can see what such a truck asks for, and can withhold news from it.
- **With a secret.** A link with a token, or with a password for an HTTPS proxy, went on refusing: `fast_heartbeat_keeps_clockless_trucks_token_back`. A fast heartbeat with a valid certificate looks
  like a true heartbeat with an expired one whose key has leaked, so the secret cannot be sent. But that is no reason to send nothing. The truck now connects, withholds the secret, and
  asks for `heartbeats` if it is refused. The correction then frees the secret: `fast_heartbeat_locks_clockless_truck_out_of_a_guarded_mirror`.
- **What stays.** A server that wants the secret for its heartbeats too answers nothing, and status says why.
