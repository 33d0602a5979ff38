# After a theft, a list was signed without end

Script: `theft_makes_a_list_be_signed_without_end`.

- **Found by** the record of lists with a bucket. Its failing status had been put down to the load's operator, who did not run `list resume`. The daemons' logs showed that versions went on rising in a quiet fleet.
- **How it showed.** A thief with a fast clock signed a base, and the issuer's next base had to replace that unread. From then on each daemon signed the same base every 3 s, also after `issuer revoke`.
  Every truck was pushed each of those releases, the list was never confirmed, and status failed.
- **Cause.** A list is signed again while its conflict has a loser. A base answers only for the losers that the log has, so the thief's stayed, and called for the next base. An honest machine without the bucket could start the same loop.
- **Fix.** One function now says which losers a base cannot answer for, and both the signer and the release go by it. Those no longer call for a base. A loser whose key has been revoked is answered for,
  as a suspected thief's release is when no clock was fast. So `issuer revoke` ends the alarm, and [`list resume`](theft-leaves-a-lists-alarm.md) is no longer needed.
- **A second reading** looked for a change that the fix leaves unsigned. An urgent, a routine and a bulk addition each reached the gateway, both before and after `issuer revoke`, and the thief's id was then clear.
