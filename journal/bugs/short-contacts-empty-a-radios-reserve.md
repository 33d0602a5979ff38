# Contacts of two seconds empty a spent radio's reserve

This bug is open, and 0.2.0 has it too. A revocation then comes only as fast as the holder's budget refills.

- **Found by** `explore --passes --seed 41000784`, which failed while [the issuer's adverts were seven bytes longer](issuers-adverts-grew.md). It has 64 classes on a radio of 8.8 kbit/s,
  with frames of 200 bytes and budgets of 400 KB a day. Ordinary data spends the issuer's general bucket. Four revocations of 1.5 KB must then cross in 286 contacts of 2.1 s.
- **It is no regression.** We ran that scenario with the simulator's seeds 0 to 35, on 0.2.0 and on the code that has the short adverts again. Both missed a revocation on the same six: 5, 8, 21, 24, 26 and 30.
  So the seed in `contacts_of_a_few_frames_...` passes by a chance of about five in six, and any change to a radio's bytes can fail it.
- **Cause.** The holder's reserve and its share of the sealed bucket hold about 42 KB, and little of that arrives as symbols. These figures are from the failing run, with each frame's overhead.

  | After the revocations | Frames | Bytes |
  |---|---|---|
  | Symbols and proofs that the issuer sent | 189 | 37,478 |
  | Of those, lost outside a contact | 93 | 19,508 |
  | Proofs that arrived | 59 | 9,697 |
  | Symbols that arrived | 37 | 8,273 |

  A contact has room for ten frames, and the request often comes late in it, so much of the sender's window goes out after its end. Each new contact also starts its proofs again.
  From 1,990 s on, the issuer sent only three more such frames, although it heard many requests. That fits an empty reserve's refill. The truck lacked the fourth revocation at the end, at 3,864 s.
- **What makes it worse.** The truck asks about once a second while its own general bucket lasts. It sent 44 KB in 299 adverts during the first 500 s, and the issuer heard 55.
  Its beacons on so slow a radio have no inventory, so it learned of the fourth revocation only at 1,453 s.
- **Wrong guesses.** We first suspected the meter's new refill, and read the wire's pacing before we saw that this seed draws a radio.
- **Options, none built.**

  | Option | Trouble |
  |---|---|
  | Begin with a window of two frames, or keep the proofs' place between contacts | Each [missed two or three more stories on radios](../short-contacts-on-spent-budgets.md#what-each-change-gains) when it was measured. |
  | Size the first window by how much of the last one the next request shows to have arrived | This looks right, but a request is unsigned, so it may only narrow the window. It needs the same survey of 8,000 seeds. |
  | Let a request say which proofs its sender has | It changes the frames, and lengthens each of the many requests. |

- **Narrowed.** A new revocation may now [overdraw](../ledger.md) until the day has carried half of the budget. One of the first 24 seeds still misses, and we did not trace it. The sender's window grows with what it may spend, so more is probably lost after each contact.
- **Test.** `contacts_of_two_seconds_empty_a_spent_radios_reserve` in the lab's `spent_radios.rs` runs that seed, and is expected to fail. The test beside it runs two seeds that used to miss. We traced only the explorer's run.
