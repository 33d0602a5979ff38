# A newcomer's trial of 0.3.0

A model that had read only the manual and `--help` did three jobs. It then read the code, upgraded a loaded fleet, and tried three hard places as a user.
All ran on one busy machine, on loopback, so the times are rough.

## Three jobs from the manual

| Job | Did it go through without help? | What was wrong, and what changed |
|---|---|---|
| Two services revoke cards by HTTP, a script waits for 99% of the trucks behind a gateway, and one card is cleared | Yes, at the first try | `issuer status` [showed an old version of the list](bugs/issuer-showed-a-lists-old-version.md). The page on `fleet wait` did not say where a list's version comes from |
| A secret file goes through a keyless gateway, a served mirror and a static one, and a truck is evicted | Yes. No relay's disk had the text, and the evicted truck kept the old version | `fleet wait` could never reach 99% while the evicted truck stayed connected. Only the page on secrets hinted at that |
| One of two machines of a bucket dies for good, and the keys are rotated | The trucks were confirmed 3 s after `issuer dismiss`, whose use the status explained. **The gateway stayed unready** | The guide never said to name the standby on the gateways, so `/ready` failed for good, and a load balancer would have dropped every gateway. No runbook's title fitted the case, and none said that the dead machine held keys. Nothing said who makes the bucket |

Option that lost: counting a guest that is an issuer towards `/ready`. A guest's claim is not signed, and one more `peer=` does the job.

## An upgrade under load

`tests/record/load.py --old` upgrades the issuers and half of the devices among faults, and other scripts each take one pair of releases. None took a whole fleet through the changelog to a list.
`loaded_fleet_is_upgraded_by_the_changelog` does: two machines of a bucket, a runner, two gateways, a static mirror with two writers, a served one, and 32 trucks on wires, a radio, a beam and both mirrors.
Three publishers take turns throughout. It found no fault, with the tests' small S3 server or with SeaweedFS.

| Promise | How it was checked |
|---|---|
| 1 to 3 | Every active file is read ten times a second. It must be a published bundle, whole, and no earlier than the last. An old bundle that was planted on a truck was caught. No power was cut |
| 4 | After each of nine steps, every running device got the next releases, in 4 to 10 s including the wait for them. No status named a wrong hash, or called a bundle confirmed after the next was acknowledged |
| 5 | Measured once, outside the script. One issuer machine sent 4.0 and 3.4 kB for each release with 32 trucks, and 4.3 kB with none |
| What is stored opens | Before each new daemon starts, the new program must report the same versions and hashes, or the same log, as the old one. At the end the audit passes |

## Behind a load balancer

One address led to two gateways, and one was cut off from the issuer just before a revocation. nftables drew a gateway for each flow, or nginx took them in turn for each request.
The table has the seconds for each truck that did not get the revocation at once. Each kind of link had six trucks, and twelve in the second run.

| Link | Before [the fix](bugs/held-poll-kept-a-truck-at-a-stale-server.md) | After it |
|---|---|---|
| UDP, with no option, `budget=1MB`, `budget=350kB` or `confirm=15m` | 140 to 214, for ten trucks | not run again |
| UDP, `nat=10m&budget=1MB` | 393, 395, 533 | not run again |
| Long polls, `confirm=4m` | 463, 705, 947 | 464 to 468, for seven |
| The same with `budget=1MB` | 463, 465, 705, 947 | 464, for five |
| The same without a budget, through nginx | 222, 222, 222, 705, 945, 945 | 222 to 476, for eleven |
| Long polls, with no option | 581, 1,181, over 1,500 | 581 to 593, for six |
| The same through nginx | over 1,500, for all six | 583 to 591, for all twelve |

UDP kept the manual's four and ten minutes. The last two rows are under ten minutes only because the gateway was cut off 20 s after the polls began, and they still need `confirm=4m`.

## A gateway's budget, and guests that misbehave

Three gateways had `budget=5MB` and four honest trucks each. At one, three more trucks were wiped every 4 s, and fetched 420 kB afresh. At another, an admitted stranger sent 52 MB of junk in seven minutes.
Both said that they held back routine data, as the known issues allow. Each of three small revocations reached every honest truck within 0.5 s, as at the third, calm gateway.

## Hidden liars

Three trucks heard a holder and a liar, who could not hear each other. The liar had a tenth of the air, with carrier sense and 10% loss. Each of twelve behaviours ran on the seeds 731001 to 731003. All 144 runs kept every promise.

| Radio, and revocation | The slowest truck in the median run | In the worst run, always against `distractor` |
|---|---|---|
| 3 Mbit/s, 600 bytes | 0.5 s | 22.9 s |
| 3 Mbit/s, 20 kB | 0.9 s | 26.3 s |
| 19.2 kbit/s, 600 bytes | 3.0 s | 45.7 s |
| 4 kbit/s, 600 bytes | 9.8 s | 43.6 s |

The threat model's figures, 21 s and 194 s, are from other scenarios, and it calls them no bound.
