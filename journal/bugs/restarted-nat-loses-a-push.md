# A restarted NAT lost a push

Script: `restarted_nat_with_the_same_port_loses_a_push`.

- **Found by** a model that tested gateways.
- **How it showed.** A NAT restarted, and gave a truck with `nat=2m` the same port at its next poll. A revocation that came 20 s later waited for the poll after that.
- **Cause.** A NAT gives its full time only to an entry that is used again. The truck did that only after a challenge, and the same port draws none.
- **Fix.** The truck cannot see the restart. So 4 s after each keepalive that ends a pause of over 50 s, it sends a frame that needs no answer.
  A link that holds back sends none, nor does one whose budget could not pay for twice its polls.
- **Option that lost.** A second keepalive would cost 75 bytes, where this costs 41.
- **Test.** The script.
- **Cost.** Nothing with the default `nat`. With `nat=10m`, a computed 0.27 MB a month, which takes that case just past its target of 1.5 MB.
- **Left.** A revocation between the restart and the next poll still waits for that poll, since the NAT has no entry.
