# Requests for a bundle stopped a gateway's revocations

Test: `requests_for_a_bundle_do_not_hold_up_the_revocation_that_their_trucks_lack`. Without the fix 0 of its 200 guests are pushed to in 2 s, and with it all are.

**Symptom.** [A million nodes](../the-whole-job-at-full-size.md) were fetching 8 kB. A gateway then sent next to no push for a minute, while symbols took 80% of its uplink. Half of the fleet lacked a revocation for 170 s. No answer was wrong.

**Cause.** A desk answers a report's requests at once if under 5 ms are queued, while a sweep waits until nothing is. Only an urgent answer may go while an urgent sweep is due. But the desk took the urgency from the report, which is urgent whenever its truck lacks a revocation.
So every truck that waited for the push could have the bundle ahead of it. With a request every few milliseconds the queue never emptied, and each stalled push made more reports urgent.

**Fix.** The urgency is that of the requests. While an urgent sweep is due, only the urgent ones of a report are answered. The other caller of `has_rate_for` already goes by what it sends.

**Why no test saw it.** Trucks draw from the stock, which has its own share. They go back to requests when their asks bring too little, and that takes a path that drops most of them.

**My wrong guess.** I blamed the links, since the node's thread was fully busy. But its own count had 3 MB of symbols, of the gateway's 6 GB.
