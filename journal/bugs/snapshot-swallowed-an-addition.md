# An old removal took back an addition that a restored machine made later

Script: `snapshot_swallows_an_addition`.

- **Found by** a model that tested lists.
- **How it showed.** A machine came back from a snapshot with a clock that was behind its forgotten changes. It added an id, and the list never had it.
- **Cause.** A removal took back every addition of a stream up to a stamp. The machine wrote a second branch of its stream, below that stamp.
- **Fix.** A removal names the additions that it takes back, by their checksums. A state also counts each stream's batches, so it is refused once a second branch shows up below it. A fresh stream for each boot would not have helped a snapshot of a running machine. Detecting the branch afterwards cannot tell which side a remover saw.
- **Cost.** Eight or nine bytes of the log for each addition that is taken back.
