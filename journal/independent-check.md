# What a reader who wrote none of it found

The method was to read the safety code against the promises, and to run the explorer on seeds that nobody had used. The check
of real daemons passed before and after every fix below, so it found none of them.

| Fault | Found by | Fix | Option that lost |
|---|---|---|---|
| A heartbeat dated two days ahead made a device that was cut off report `confirmed 1 s ago` two days later | reading; the checker had a waiver for it | Heartbeats are dated by when they came, as releases were | Ignoring such a heartbeat only while the clock is synchronised, which forgets the fault when the issuer is corrected |
| Enrolling a device again after a lost floor lowered its minimum to a repeat of forgotten policy | reading | Minimums are ordered by decision, then version | |
| A publisher that lost a race rewrote a committed page of the log in place, and its death lost 64 records | reading | An equal file is left alone, and a page is saved under the lock | A name for each writer, which two heartbeats would still share |
| A backup put into a rebuilt issuer had the same era number as the new floor, ended the doubt, and confirmed superseded policy | 1 of 20,000 histories | Each era has a random id, and what the floor heard survives a merge | Letting the floor always win, which demotes a publication that is read between its two writes |
| In the rush after an urgent release, a small ordinary payload missed its ten minutes on a fast beam | 4 of about 850 fleets | Ordinary floors are scaled up to the 4% that a rush allows | A larger margin for every floor, which would cost slow beams most |
| A holder on a half-duplex modem sent 36 to 51 frames after the asker was done, of about 180 | real Dire Wolf, 4 runs | A request there counts as three round trips old: 21 to 25 frames in 6 runs, and no slower | A request that cancels, which a liar could forge |

The options that lost were reasoned about, not built. Wider floors can cost an urgent payload up to 4% of a beam.

Wrong guess: that the extra frames came from symbols queued below the count of what is owed. A trace showed the count to be
right, and the requests to be up to 6 s old.

## Left as it is

- After a full disk, a device does not make its evicted checkpoint again for 10 minutes, and cannot serve newcomers meanwhile.
- An in-between release that stalled is refused for a minute, even when a good holder comes.
- The first release after a theft is signed as urgent. The scorer does not know that, and calls its activation superseded.
- Two releases of a class with the same date, one of them misdated, both have an unknown age.
