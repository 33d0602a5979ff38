# A stream of revocations stopped other transfers

Tests: `stream_of_revocations_starves_others` and `a_stream_of_revocations_that_fills_the_uplink_leaves_bundles_a_sixteenth`.

**Symptom.** A gateway had 5,000 guests on 2 Mbit/s, and one small revocation a second. An urgent 200 kB of another class did not come in ten minutes. No release had this bug.

**Cause.** While an urgent push was due, only urgent transfers of under 128 kB could pass it. With a full uplink, one is always due.

**Fix.** Urgent transfers get half of the bytes beside such a push, and the others a sixteenth. [The whole job](../the-whole-job.md#a-share-beside-a-stream) has the options. The 200 kB then took 55 to 95 s.

## Trucks of 0.2.0

Tests: `stream_starves_an_earlier_truck`, `in_a_crowd_such_a_truck_is_called_and_only_its_report_draws_the_link` and `endless_pushes_leave_urgent_links_a_third_of_the_rate_and_only_while_those_use_it`.

**Symptom.** Such a truck cannot draw, so it needs a link for anything long. In the same scene it did not get the 200 kB in 300 s, and fell 175 revocations behind.

**Causes.** We counted the gateway's datagrams by their kind and their receiver, and found two.

1. A guest got a link once four of its acknowledgements had shown an old digest. The script's guests do that and never report, so 4,850 of them had links. Each link had statements to send, and they took turns
   at 5.5 frames a second. The real truck's turn came once in a computed 15 minutes.
2. Links had only the sixteenth of the rate that pushes and drawn symbols leave. With 41 real trucks, that all went on the stream's statements.

**Fixes.** A crowded gateway calls such a guest, and only a report draws a link. And the desks leave room for the urgent bytes that links have just sent, up to half of their own.

| One run each, on an overloaded machine | One truck of 0.2.0 has the 200 kB | 41 such trucks have it | The worst is then behind by |
|---|---|---|---|
| Before | not in 300 s | not run | 175, for the one |
| With the call | 49 s | none in 344 s | 162 |
| With the room too | 37 s | 272 s | 16 |

Ten more runs of the script, side by side, took 3 to 55 s. The gateway's thread spent much of those runs waiting for a core, so in the last 100 s and 30 s of the two with 41 trucks we raised its priority. Their 8.2 MB need a computed 100 s of a third of the uplink.

| Option that lost, on paper | Why |
|---|---|
| A larger fixed share for links | It slows every push whenever one guest holds a link. The room follows what links really send |
| Close the links of silent guests | A link that never gets a turn is never polled, so its guest is never found silent |
| Let links and pushes race for one pacer | They are on different threads, so whichever wakes more often would take all |

**What it costs.** A guest that acknowledges and never catches up draws a call of about 70 bytes each time, which was 5 to 10% of this uplink. Guests that ask links for urgent bytes can make a push take a computed 1.5 times as long.
With guests that draw urgent bytes too, a push keeps a computed 44% of the desks' rate, where it kept 50%.

**What is left.** A routine bundle for trucks of 0.2.0 still has only the links' sixteenth during a stream, as one for newer trucks has. Guests that report and ask share the links' turns evenly, honest or not.
