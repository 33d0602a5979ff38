# A list's upkeep replaced an overheard addition

Test: `an_addition_that_is_overheard_while_a_base_is_made_is_not_replaced_in_silence`.

- **Found by** the record of lists, with a real S3 server that an overloaded host had made slow.
- **How it showed.** One machine signed eight additions without the bucket. Three trucks listed them, and then called them clear until a later release, for 8 s or more.
- **Cause.** The other machine was making a base, which can also change the urgent file by a routine release. It overheard the additions after it had read its state, and before it committed.
  A routine release would lose to those, so it replaced them by name, and devices took it for their heir. The check before the commit compared only the releases in the log.
- **Fix.** That check also sends such a release back if one has been overheard since. The next try is urgent, so devices notice what it lacks.
