# A truck stayed with a mirror that lacked a revocation's payload

Script: `truck_stays_with_a_mirror_that_lacks_the_payload`.

- **Found by** a model that tested gateways and mirrors.
- **How it showed.** The disk of a gateway with `--serve` was full. Its truck knew of the revocation, and had none of it after twelve minutes, although
  the name's other address had it all. Status showed the link as up, with no problem.
- **Cause.** The head names the release and gives no payload, so the fetcher has no work and notes no problem. The heartbeats are fresh, and
  `lacked_by` compares only versions. So `Session::judge_server` finds nothing wrong. A UDP link also goes by the bytes that stay lacking.
- **Fix.** The fetcher also asks the plan what it would order if the head gave everything. If the device's own classes lack bytes, and the head
  gives nothing as urgent for a minute, that is a problem of the link, and the truck tries the other addresses. A held poll is given up for that,
  since it could last ten minutes. The script now takes about 75 s.
- **Cost.** While every address lacks the payload, a new connection at most every four minutes, after a few quicker ones.
- **The gateway's side** was [fixed later](served-mirror-is-up-without-a-payload.md).
